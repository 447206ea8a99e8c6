# Sound entries could not be read once their segment's evidence was lost

**How it showed.** An independent check removed one object under `evidence/`. No node held the blocks any more. Their entries could not be read, and a restore gave them up,
though the outlines, bodies and charters were all sound.

**Cause.** Readers found segments only by the names of evidence, and only the evidence named the other two objects.

**Fix.** Where no evidence will do, a reader lists `outlines/`. It works out the proposals and certificates from those, takes the charters from `charters/`, and tries each object of bodies for the same blocks.
The result passes every check that stored evidence must. Finding a block, the next block, the end and an ancestor all go this way, so they agree on what the archive holds.
The acceptors still count lost evidence as a gap, since an auditor may have a right to nothing else. If no node holds the blocks, they store the segment again from its own outlines and bodies.

**Tests.** `TestEntriesWhoseEvidenceIsLostAreRead`, `TestFalseOutlinesAndBodiesAreNotSalvaged`, `TestLostEvidenceIsMadeAgainFromTheOutlines`,
`TestARestoreKnowsHowMuchAHoleInTheArchiveCosts`, `TestAnArchiveIsReadWithNoClusterAndNeverPastDamage`. The last two used to require that such entries be given up.

**Cost.** No format changes. A search that finds no sound segment takes a second listing, and may fetch damaged objects twice. Finding the archive's end also reads the last outlines.
A salvaged segment is fetched whole, even for one pack. If the bodies are lost or have expired too, the acceptors do not make its evidence again.

**An independent check** found that withheld outlines just beyond the end, with no evidence, now stopped a restore even with `--declare-lost`.
It again goes on, and names the object: `TestWithheldOutlinesBeyondTheEndCanBeDeclaredLost`.
It also found that a liar can leave a certified block that the log dropped as outlines and bodies alone. A reader and a restore take that as they would with its evidence, but an audit of the archive does not see it.
That is [fixed](../blame/bug-audit-missed-outlines.md).
