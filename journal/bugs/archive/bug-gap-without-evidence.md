# After a restore with a gap, lookups, health and replacements hung for good

**How it showed.** An independent tester took one old segment from the archive, wiped every disk, restored, and added the runbook's `lost=`.
Every lookup then failed, even of a new key. Every acceptor was stuck, and no replacement ended. That broke promises 7, 27, 33, 42 and 59.

**Cause.** The gap had lost its evidence too, and `lost=` wrote off only entries. An acceptor needed the evidence back to block 1, and can copy it only from the top down.
The index went on only when told that a position was discarded, which no node can tell without the headers. It also kept nothing of a step that failed.

**Fix.** An acceptor does without a hole in its evidence if the top is written off, no peer nor the archive has given it for 5 s, and the rest is written off or is in an archive that lacks nothing else.
It asks again every 10 s, so evidence that a peer still has is copied as before.

A gap also cuts off [some blocks before it](bug-lost-segment-hid-earlier-entries.md#what-is-left). Replacements go on, but the status is not healthy until those are written off too. It gives the `lost=` to add.
Only then is a read there told that the entries are discarded, since only then do headers show which positions are meant.

After a failure the index covers the blocks down to the gap, so a lookup with `--from` above it works at once. Once the gap is written off, a lookup says from where it is complete, as after any discard.

A reading of the code found one more fault. The archive's scrub stayed for good at a segment that it could not link, and so saw no rot anywhere. It now goes on to the next.

**Tests.** `TestANodeDoesWithoutOnlyTheEvidenceThatIsWrittenOff`, `TestAReplicaIsContentWithAGapThatIsWrittenOff`, `TestAnIndexReachesDownToAGapThatHasLostItsHeaders`,
`TestAReadAtAGapWithoutHeadersIsToldThatOnlyWhatIsWrittenOffIsGone` and `TestASegmentThatCannotBeLinkedDoesNotStopTheScrub` each fail without the fix.
`TestEvidenceThatIsWrittenOffIsStillCopiedFromAPeerThatHasIt` and `TestTheLastGapIsGoneOnlyIfItIsWrittenOff` guard its limits.

**That fix lost data,** as [an independent tester](../../checks/fixes-tried-gaps.md) showed. All the acceptors were replaced, and fell silent with the gap's last headers. The newcomers took silence for "no", and released them. Once they were erased, every block before the gap was cut off.
A search now counts as in vain only while every leaver has answered it, or has been waived (`TestANodeDoesNotDoWithoutEvidenceThatASilentLeaverMayHave`, `TestAMemberThatWasSilentBeforeItLeftIsWaitedFor`). In the tester's case the leavers are kept until they return.

**Cost.** Only the archive has the evidence below such a gap. While a log has such a gap, replacing a dead member can need `kestrel member waive`. [In one such case](../../checks/fixes-tried-leavers.md) lookups at the newcomers answered only after 40 s, and not 8. [That was fixed later](../storage/bug-lookups-waited-at-a-gap.md).
A node reads a few segments every 10 s for as long as it has such a gap. No format has changed.

## What was left

Later fixes [put a gap's evidence back in the archive](bug-gap-evidence-not-put-back.md), and [scrub the blocks that it cuts off](bug-scrub-missed-cut-off-blocks.md).
After a waiver the status [no longer counts on headers in memory](../status/bug-healthy-on-headers-in-memory.md).
