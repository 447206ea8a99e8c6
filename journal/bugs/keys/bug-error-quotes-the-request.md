# One writer's 33 invalid appends took 3 GiB of a node

**How it showed.** An independent check sent gRPC appends whose `unchanged_since` was 3 MiB of control characters, and did not read the answers.
The node went from 117 MiB to 3,062 MiB in 33 calls, when the check stopped. With a real gRPC library, a long mark or link broke the whole connection, and did not give `REASON_INVALID`.

**The cause.** The error quoted the whole field, at four bytes for one. gRPC sends the text twice, in headers, and the limit on unread answers counts only bodies.

**The fix.** The errors for a mark and a link quote 48 characters. Every failure's text is also cut at 1 KiB.

**The tests.** `TestAnErrorDoesNotGrowWithItsRequest` and `TestAFailuresMessageIsCutBetweenCharacters`.

**The cost.** None.
