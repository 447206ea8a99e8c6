# A replica read one segment of the archive three times

**Who found it.** CI, in the story `filtered-read`.

**How it showed.** Hospitals may read back 1.5 bytes for each committed one, besides one reading before a drop. Four runs at `eaad903e` gave 1.30 to 1.67, and four at `f1600e69` gave 1.29 to 1.60. Two of each broke the bound. No answer was wrong, and no entry was lost.

**Cause.** A trace of the bucket shows a replica that checks a segment for all, and within a second reads it again for its own drop, or the reverse. Each repeat adds 0.08.

It reads for itself when the acceptors have begun to read a segment back and have not ended, since they then neither retain its first blocks nor vouch for them.

**A failed attempt.** A node's drop waited for its own check, and used that. Eight runs gave 1.27 to 1.39, but for one of 1.60. That one had the reverse order, and a second reading of three segments that was not traced.

**Fix.** One download of a segment serves both purposes, in either order, while it is under way and for 3 s after. It is the node's own, is lent once, and keeps its true date.
A download that failed is not lent, nor one from before the archive was away. The untraced reading did not show in two more traces.

**The story was wrong too.** One run lacked 4 confirmed entries. Its read was not fresh, so nothing promised them, as [a review had foreseen](../../checks/changed-tests-3.md).
The read is now fresh, and is compared with each receipt's position, where a count let later entries make up for a hole. No bound has changed.

**Tests.** `TestOneDownloadServesAReplicasDropAndItsCheckForAll`, and the story. Sixteen runs of sixteen passed, with 1.27 to 1.29, and CI plays it again.
`TestKnownBugReplicasThatDropReadTheArchiveManyTimes` shows the wider waste, which remains.
