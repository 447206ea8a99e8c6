# A crash of the HL7 bridge repeated two messages

**How it showed.** One independent tester suspected it by reading, and another delayed the cursor's write and killed the bridge as a retry arrived. Promise 56 allows one repeat.

**Cause.** The cursor was saved after the lock that keeps retries out had been released.

**Fix.** It is saved under that lock.

**Test.** `TestNoRetryBeginsWhileTheCursorIsBeingSaved`, which fails without the fix.

**Cost.** A round of retries waits for one sync.
