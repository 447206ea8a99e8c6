# A lost outline was not mended, and a restore cannot go past it (partly open)

**How it showed.** In a test, the archive lost one object under `outlines/`, above its last checkpoint. A restore with no disk gave up the sound blocks after it.

**Cause.** A restore replays outlines from a checkpoint. And the acceptors mended a gap only from whole blocks, so once the bodies were dropped it stayed for good,
though they still had the outlines and the archive still had the bodies.

**Fix.** A node now stores such a segment again from its own outlines and the archive's evidence and bodies, and verifies all three first. Every node keeps its outlines since the last checkpoint.
So while an acceptor runs, the loss is mended as soon as the scrub finds it: at the next listing if the object is gone, and at the next reading if it has rotted.

**Test.** `TestLostOutlinesAreMadeAgainFromANodesOwnAndTheArchivesBodies`.

**Cost.** One more try for each gap that cannot be mended, each second. No format changes.

**Still open.** Every disk may be lost before that, or the outlines may have expired in a log that made under 1,024 blocks in all that time: `TestKnownBugEntriesAfterALostOutlineAreRestoredOnlyFromTheNextCheckpoint`.

No restore can then work out the true state. Take two logs, in one of which the lost block revokes a key or seats a node, and in the other does not. Control records are in the outline alone.
What survives of the two differs only in hashes and signatures, so to tell them apart is to invert SHA-256. Nor would a checkpoint on request help, since no node is left to make one.

A restore could instead go on from a state that admits what it does not know, refusing every older writer and condition. No checkpoint names such a state, so that changes how nodes start and what a recovery signs. It was not built.
A second copy of each outline would only move the question to the loss of both.

**An independent check** found that only the first sound evidence was tried, so that a copy which named other bodies stopped the mend for good.
Each is now tried: `TestFalseEvidenceDoesNotKeepLostOutlinesFromBeingMadeAgain`.

A second independent check read that change, and found no fault.
