# A folder's lock outlived its closing, in tests

**How it showed.** An independent tester of the fixes saw a test of `kestrel node recover` fail once with "in use by another process", while every node was stopped.

**Cause.** Those tests run commands inside one process. A child that another test is starting has a copy of every descriptor for a moment, and the lock went only with the last copy. A unit test shows that; that it caused this failure is inferred.

**Fix.** The lock is released before it is closed.

**Test.** `TestAClosedLockIsFreeWhileChildrenStart`, which fails without the fix.

**Cost.** None.
