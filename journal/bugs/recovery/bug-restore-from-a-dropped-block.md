# A restore went on from a dropped block, and named no fork

**Found by** a reading of the journal and the documents for what was still open (K36).

**How it showed.** A corrupt leader had a block certified, archived it, and went on without it. With every disk lost, that block became the base, and the era told readers that the log had had one branch.

**Cause.** Only segments with evidence were searched for a second branch. The archive has two earlier signs of one.
The acceptors store each charter by itself, and a segment's bodies and outlines are stored before its evidence.

**Fix.** A recovery reads the era's charters in `charters/`, and any outlines or bodies that have no evidence. A valid charter of a later round that leaves out the base, or such a rival, makes the era say that the log forked.
The block itself is kept. It is certified, so a writer may hold its receipt, and nothing of the other branch is there to keep in its place.

**Rejected.** To end at the last segment that two hospitals attested: attestations are not in the archive, and an honest log's last segment has none either, so every restore would give up acknowledged entries.

**Cost.** One more read of each charter of the era, and two more listings.

**Tests.** `TestAnArchivedCharterShowsThatTheLastBlockWasDropped`, `TestARivalSegmentThatHasNoEvidenceShowsAFork`.

## What is left

Take a log that acknowledges the block, archives it, and loses every disk. Take another that drops it, and loses every disk before it archives anything more.
Their archives are the same, byte for byte, so no restore can tell them apart, and the first must keep the block. Only a receipt or a kept folder in `--evidence` can: `TestLimitARestoreKeepsADroppedBlockThatNothingContradicts`.
