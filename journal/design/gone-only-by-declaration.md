# A position is gone only inside a declared range

**The problem.** A failed read below `KeepFrom` searched the disk, the peers and the archive for the first entry that was left, and named it.
[Seven fixes](../bugs/storage/bug-sound-entries-called-discarded.md) each left a narrower case: a stray pack, a block behind a damaged one, an entry on a slow peer.
The search had timeouts, so the answer depended on who answered in time. No search can show that nobody has a copy.

| Option | Result |
|---|---|
| A peer message that lists the packs of a gap | Not built. A silent peer would still change the answer |
| Remove `discard` | Rejected. `expire=`, `lost=` and `from=` need the same answer |
| Refuse every read inside a declared range | Rejected. A replica with a longer retention could no longer serve what it keeps |
| Put the gaps in the log, with witnesses | Right, and needs a new protocol version. Only `History.declaredGaps` would change |
| **Try every source, and then name the end of the declared range** | Chosen |

"Gone" now means "given up", and not "no copy is left". The start that it names is the first entry that the log must keep.
If only empty blocks part two ranges, it names the end of the second. An archive that does not answer never gives "gone".
That removed the searches on disk, on peers, in the archive and at a block's edge, and `WithoutStart`, which only skipped them. A node still answers `askWhole`, always with "not found", since 0161e2d asks it.

**Costs.**

- A reader that followed the error skipped what was left inside the range, until [it named a second position](../bugs/storage/bug-gone-skips-what-is-left.md).
- `read --since` steps over a declared gap, whose blocks the error gives. At first it was unavailable below a gap that is not declared; [an independent check](../checks/check-gaps-and-audit.md) restored that answer.
- With one acceptor of three stopped, "gone" took 4.8 s on real nodes, and 0.04 s with all up. Both named the same position. The read still waits for the silent peer, which may have the entry.

**What stayed.** A page that fails inside a range still grows from its first block. The first plan was one retry with that block alone.
But each failure can take seconds, so a reader near a gap would have paid that for every block.

## Evidence is not entries

A node that lacked a discarded block's evidence called a time discarded. The first fix said "ask again" for every such commit. That was wrong in two ways:
evidence that `lost=` or `from=` has written off never comes, and the search for a time still got "gone" from the header.
Both now say "gone" only if the evidence is written off (`TestEvidenceThatIsWrittenOffIsGone`, `TestANodeThatLacksTheEvidenceDoesNotCallATimeDiscarded`).

The status [advised a write-off](../checks/fixes-tried-evidence.md) while a silent leaver had the headers. It now waits for the same condition as the release does
(`TestANodeDoesNotDoWithoutEvidenceThatASilentLeaverMayHave`).

## In detail, at protocol version 9

### Reads in a gap, and what a drop leaves

A position is called **gone** only inside a declared range: below `KeepFrom` with `discard`, or what `expire=`, `lost=` or `from=` covers, [as the log records it](../../docs/design/archive.md#declared-gaps).
A read there still gets whatever is left. If it fails, the error names the first position after the range, and the first later block inside it that the stores, or the nodes that answer, can give whole. Readers go on from that block. The call `Gaps` gives the declared ranges. Anywhere else a missing entry is **unavailable**, and the read can be tried again.

A node also keeps the segment in use and those that its next start needs. A drop reads nothing, and passes over each file that has a block which is short of copies.
It saves the catalog without a segment before it reuses or deletes the file, so a crash during a drop does not look like damage. A file that waits for reuse still has its old content.

Evidence below `EvidenceFrom` follows its blocks off the disk, 8,192 headers at a time. Where a file system cannot free part of a file, the space comes back 65,536 at a time.
A full node keeps all of it until the log lists its stores, and after that any 8,192 that have a damaged or written-off block.
A node keeps a run of headers below a hole until hashes show that it is of the log, since it may be the only evidence of a fork.
