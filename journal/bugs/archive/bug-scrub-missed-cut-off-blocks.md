# The scrub missed rot in blocks that a gap cuts off

**How it showed.** It was a known issue, left by [an earlier fix](bug-gap-without-evidence.md). `kestrel archive read --unlinked` can still print the blocks that a gap cuts off. If they rotted, nothing said so.

**Cause.** A reader links a segment to the node's chain before it reads the outlines and bodies. The scrub passed over a segment that it could not link.

**Fix.** The scrub reads such a segment again, and verifies all but the link. If no certified segment has those blocks whole, it reports them as lost.
A backup that is put back ends the report, though it cannot be linked either. That holds only below a gap that is written off, and only for blocks that the node does not hold. So a segment that is not linked never lets a node drop anything.

**Tests.** `TestTheScrubFindsRotInBlocksThatAGapCutsOff` and `TestABackupMendsBlocksThatAGapCutsOffUnlessTheNodeHoldsThem` fail without the fix.
On real nodes such rot was reported after about 7 s, and a backup ended the report in 2 s. In another run it had not been reported after 40 s, when the run ended. The scrub rests for two minutes after a pass over a gap.

**Cost.** The scrub reads those segments whole, at its usual rate. Rot there now holds up a release, as any other loss does, until it is mended or written off.

**Limits.** With no link, a sound segment of a branch that was left out would pass for the rotten one. Blocks that are written off are not reported, so save them first, as the runbook says.
