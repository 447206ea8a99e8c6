# A leaver was released before it had said all that it held

**Found by** an independent check of the fixes to storage (L14).

**How it showed.** An acceptor that could not reach the archive had kept more than its retention. It was released with the last sound copy of a rotten object, on 2 clusters of 6.

**Cause.** Until it next took stock, a node that had lost its seat went on giving the start of its retention as the first entry that it held.

**Fix.** Meanwhile it says that it may hold any entry.

**Cost.** A release can wait for one more stocktaking.

**Still open.** The find's script lost an entry again at aaa2ff30, with that fix in. It has no expected failure yet.
A leaver that has yet to hear of the round without it still gives its retention, and the leader may act on that heartbeat. That is a guess at what remains.

**Test.** `TestALeaverThatHasJustLostItsSeatMayHoldAnyEntry`.
