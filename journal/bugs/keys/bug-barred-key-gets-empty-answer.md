# A key that was barred during a call got an empty answer, as a success

**How it showed.** An independent check had an operator shut a key out while that key's fresh `Head` was under way. The caller got status 200 and no bytes.
In protobuf, which the Go client and the nodes use, that is a valid message of zeros: the log is empty. By the code it was so for every call with one response, other than in gRPC, and for a revoked key too.

**The cause.** The key is checked again before each write. When the first write was refused, no status had been set, and the web server sent its default.

**The fix.** If the check stops an answer that has not begun, the caller gets the check's error.

**The test.** `TestAKeyThatIsBarredDuringACallGetsAnErrorAndNoEmptyAnswer`.

**The cost.** None.
