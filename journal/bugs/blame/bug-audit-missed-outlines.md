# An audit missed a branch that a liar had archived with no evidence

**How it showed.** An independent check left a certified block that the log had dropped in the archive, as outlines and bodies alone. A reader took it, and an audit of the archive did not see it.

**Cause.** Readers [work out lost evidence from the outlines](../archive/bug-lost-evidence-hid-sound-entries.md). An audit read only `evidence/`.

**Fix.** After the evidence, an audit works out that of every object under `outlines/`, and takes what it has not had. Only proposals, certificates and charters go further, so no report or bundle holds anything of a patient.
An auditor whom the store refuses the outlines still gets its audit, and is told what was passed over. Any other failure to read them is an error.

**Tests.** `TestAnAuditSeesABranchThatHasOnlyOutlines`, `TestAnAuditorWithNoRightToTheOutlinesGetsAllTheEvidence`.

**Cost.** An audit that has the right fetches all the outlines, which are about a twentieth of the log, and each charter once more. At the peak that is some sixty times the evidence (worked out, not measured). No format changes.

**Not chosen.** To read only the outlines that no evidence names would cost next to nothing. But a liar can add false evidence that names its outlines, which a reader passes over. The first test has that case.

**An independent check** saw the first test fail without the fix. By reading, it looked for junk under `outlines/` that would hide a branch or have an honest node named, and found none:
the auditor takes what comes from there as it takes any evidence, in any order and on its signatures alone.
