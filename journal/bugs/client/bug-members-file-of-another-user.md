# One command under sudo could strand a client

**How it showed.** An independent tester of the fixes used a profile once as root. The client's own user could then neither read nor write the file of remembered members, and found no node once the founders were replaced.

**Cause.** [A fix for power cuts](../../checks/review-stores.md) wrote that file in place. The rename that it did away with had also replaced a file of another user's.

**Fix.** The Go and Python clients remove a file that they may not write, and make their own.

**Test.** `TestRememberedMembersThatCannotBeOpenedAreReplaced`, and its like in Python, fail without the fix. The tester's script passes.

**Cost.** None.
