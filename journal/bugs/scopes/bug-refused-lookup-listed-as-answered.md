# A lookup that was refused was listed as if it had been answered

**How it showed.** A review of the documents listed it (K46), and an independent check of the fixes to scopes read it in the code: a lookup out of scope that reached no majority failed, and `kestrel access` later listed it like any other.

**The cause.** The record is signed before the node knows whether it may answer, and no record can be taken back.

**The fix.** The node records the refusal too, as a routine event. The line stays, and says that its node refused the lookup, if it refused all that the line stands for.

**The test.** `TestALookupThatWasRefusedIsListedAsRefused`.

**What is left.** An answer that is lost on its way is listed, since the node cannot know. A call that a gateway passes on has a line for each of the two nodes, and the acceptor's names the gateway.
Both are true, and each is a different hospital's word, so they are not joined: `TestKnownBugACallThatIsPassedOnIsListedTwice`.
