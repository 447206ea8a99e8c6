# A written-off gap's evidence was not put back in the archive

**How it showed.** It was a known issue, left by [an earlier fix](bug-gap-without-evidence.md). The archive loses a segment whose entries no node has, and the operators write it off.
The nodes still have its headers, so every earlier entry can be read. A restore from the archive alone lacks those headers, and so cannot serve the blocks before the gap. That can be every earlier block.

**Cause.** A node could store only a whole segment, and it no longer looked at blocks that were written off.

**Fix.** Each acceptor reads the evidence of the blocks in `lost=`, over and over. Where the archive lacks it, the acceptor stores its own, with no outlines and no bodies.
The object runs on to the next block that has a certificate, and is verified before it is stored. To a reader it is a segment that has lost its other two objects, so no format has changed.

**Tests.** `TestAWrittenOffGapsEvidenceIsPutBackInTheArchive` and `TestAsMuchOfALongGapsEvidenceAsTheNodesHaveIsPutBack` fail without the fix.
On real nodes, a segment that had block 1,023 was written off, and the log was restored from the archive alone. Without the fix no earlier entry that was tried could be read. With it all could, and the log was healthy.

**Cost.** Each acceptor reads that evidence again 10 s after each pass, at the scrub's rate or less. Several acceptors may each store a copy.
The object overlaps the segment above the gap, so a read there may fetch it in vain.

**Limits.** The evidence is put back only once the gap is written off, and only by an acceptor. Until then the status is not healthy.
