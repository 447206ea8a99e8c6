# A node that could serve no one left the cluster healthy

**Found by** [an independent check of gaps](../../checks/check-gaps-and-audit.md#left-as-it-is) (K91).

**How it showed.** With headers lost everywhere, a client waited at an acceptor in `AwaitOneBranch`, and the status said healthy.

**Cause.** A node that has skipped ahead serves no one until it has linked the block that it left. It reported that only if sealed headers were what it lacked. A hole that is written off is reported nowhere else.
This was shown in a simulation. The check's own folders are gone, so it is not certain that it had no other cause.

**Fix.** The node reports it, and says what to do. It can also link that block [by way of a charter](bug-lost-segment-hid-earlier-entries.md#the-charters-pass-over-a-gap).
It cannot simply serve: the block may be of another branch.

**Cost.** None is known.

**Test.** `TestANodeThatSkippedOverWrittenOffHeadersSaysThatItServesNoOne`.
