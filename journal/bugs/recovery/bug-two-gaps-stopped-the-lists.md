# Two discarded gaps kept every orphan off the lists

**How it showed.** After a recovery, [an independent tester](../../checks/fixes-tried-follow-ups.md) damaged two packs on the only node that kept them.
`kestrel orphans` then failed with "the entries before position 152 have been discarded", and listed nothing. With one damaged pack it listed the orphan.

**Cause.** Its read of the log stepped over only one gap. Since nodes [name the sound block after a damaged one](../storage/bug-sound-entries-called-discarded.md), it meets each.

**Fix.** It steps over every gap. An entry that it has found stays `moved`, where a later gap used to make it `unknown`.

**Test.** `TestOrphansAreListedAcrossSeveralGaps`, which fails without the fix. On real nodes the orphan is now listed as `unknown`. The tester wrote the fix, and nobody else has tried it.

**Cost.** One more read for each gap.
