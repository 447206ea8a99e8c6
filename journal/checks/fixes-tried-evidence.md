# The fixes to a gap's evidence, tried

An independent tester read seven fixes, and tried them on real nodes: [evidence that is put back](../bugs/archive/bug-gap-evidence-not-put-back.md), [the scrub of blocks that are cut off](../bugs/archive/bug-scrub-missed-cut-off-blocks.md),
[segments that are verified once](../bugs/archive/bug-lookups-verify-segments-again.md) and [evidence that a leaver cannot read](../bugs/storage/bug-unread-evidence-passed-for-none.md).
Those to [headers in memory](../bugs/status/bug-healthy-on-headers-in-memory.md), [waits at a gap](../bugs/storage/bug-lookups-waited-at-a-gap.md) and [the charters' file](../bugs/storage/bug-charters-file-grew.md) were only read, and their tests repeated.

**One fix was incomplete.** A leaver that could not read its certificates [ended the wait for all the leavers](../bugs/storage/bug-bare-offer-released-leavers.md), in two runs of two. The tester wrote that fix, and nobody else has tried it.

## What held

Each ran once.

- Three leavers that could not read their proposals were kept for 90 s, and released at once after a waiver.
- Evidence that was put back never passed for entries. `kestrel archive read` stopped at the gap, and said rightly where to go on. A node said that those entries were discarded.
- A restore named the gap as lost, and then served the blocks before it. With no snapshot above the gap, it chose the same base and saved the same number of entries as without that evidence.
- The segment that such evidence overlaps was deleted. The nodes said so, and uploaded what they held of it.
- Rot in blocks that were cut off was reported after 8 s, and a backup ended the report.
- Objects that a node had verified were overwritten. No answer changed, and the scrub reported them. The node may have answered from memory.

The two known-bug tests that were replaced are as strict as before.

## Seen, and left

- A segment was made to rot while the nodes still held its newest blocks. It was reported, but nothing of it was uploaded again, with a gap or with none.
  From the code, a segment is read back once, before its first block is dropped, so later rot does not stop the drop of the rest. That was not confirmed.
- While a leaver is waited for, the status already advises writing off the blocks that its headers would link.
- With two spares down, reads inside a gap did not say "discarded" within 3 s. With every node up and 10 s allowed, they did.
