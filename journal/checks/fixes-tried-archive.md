# An independent check of the fixes to the archive, restores and stores

An independent tester read 6804f6b, 1045494, 8222387, 3f7bf94, 0812b85, 5d13e21, 27c1649, c1d3366, 2a52baa, bebf7e1 and 8d2d7ff, and attacked them at eb71775 with clusters of three real nodes.

## What broke

| | How it showed | Cause |
|---|---|---|
| 1 | A restore saved 901 entries that it gave up. `kestrel orphans` listed 10, and exited 0. Three more runs listed 137 of 901, 147 of 1,014 and 502 of 2,749 | A saved commit of over 256 blocks is bare, so it is held and not proven. `orphans` reads only what is proven, and reports no gap |
| 2 | After root had once used a profile, its own user could not find the cluster when the founders were replaced. New | The list of members is now written in place, which fails for another user's file |
| 3 | An outline that a bucket lists and never gives stops a restore, even with `--declare-lost`. New | It now counts as withheld, and only a lost one is taken from the second copy |
| 4 | With an outline lost, a proxy's 404 for the second copy made a restore give up entries that all survived | A read of part of an object does not ask the listing |
| 5 | A segment with only its bodies left is given up, with all after it. If it is the last, `archive read` exits 0 without it | Nothing reads the second copy of the outlines unless the evidence names it |
| 6 | With `expire=`, a lost outline was not stored again, and the status flapped (one run). New | The mender accepts the copy in `replay/`, and the listing does not |
| 7 | A recovery called entries lost that its folder had, if a restore had written that folder and no node had run on it. Older than these fixes | Probably the pack store's record of what is whole is not set |

## What held

- Each of a segment's objects, and each pair, was deleted, rotted or cut short, in the middle and at the end: 36 cases. `archive read` and a dry run went past any lost evidence or outline alone, and gave a true count in all but case 5.
- 7,000 appends with a retention of 1 MiB, restarts, and two restores from the archive alone. The log and the archive gave just the expected entries in each era, also with `eras/` and the later charters deleted. With only the later eras' bodies left, the read refused.
- `--back-to` from an old copy of the archive, and a third era after it. No abandoned entry was given, and the flag was refused when the archive had that era.

## The tests

Parts of the fixes were taken out in 21 ways, and a test failed for each but one, which is the second row below. A fix for the first row was tried, and works.

| Test | Verdict |
|---|---|
| `TestARestoreDoesNotTakeAFailedListingForAnEmptyArchive` | **Tests nothing.** Its marker is of the first layout, so it returns early. With `layout 2` it fails without the fix, and passes with it |
| `TestAPowerCutCannotEmptyTheRememberedMembers` | Fails with the whole fix out, but passes if the file is truncated first |
| The four `TestKnownBug…` of a missed era, a survivor that missed an era, a role before the first trim, and a lost outline | Each is replaced by a test of the fix that is as strict or stricter. The lost outline's known bug now loses two objects, and the old case must pass |
| `TestKnownBugFalseObjectsHoldUpDrops` | Split. The old load must now pass, and a heavier one is the known bug. As strict |
| `TestFalseObjectsAtOneHeightDoNotCutShortTheSearchForAnEra` | Its bound has gone from the code. It still fails without the search |
| `TestARestoreKnowsHowMuchAHoleInTheArchiveCosts`, `TestARestoreNamesTheOldBlocksThatNoSurvivorHas`, `TestARestoreNoticesRotInOldBlocks` | Stricter: one lost object must cost nothing, and two must still be named |
| `TestOnlyPlainFilesOfTheRightSizeAreRead` | As strict for a keeper's reader. It no longer runs a plain reader, so the read of the second copy meets no trap |
| `TestFalseObjectsHideNothingAndAreNeverReturned`, `TestFalseOutlinesAndBodiesAreNotSalvaged`, `TestADamagedPackIsFetchedFromAnotherSegment`, the history tests' status, the planted fault and the swapped marker | They follow the new format or names. As strict |
| `TestASurvivorThatMissedAnEraIsEnoughAlone` (c1d3366) | It still requires the refusal, and now expects its true words. Those advise `--back-to 1` to someone who has just given it |
| `TestEntriesBeyondALostSegmentAreListedAfterARestore`, `TestAReadEndsAtABlockThatNoNodeAndNoArchiveHas`, `ArchivedBodies` | Only the setting up changed, and it is more exact. As strict. The first saves one entry, so it misses case 1 |

## Not tried

A real fork; a real bucket; real expiry; power cuts; the Python and HL7 changes as processes. The fixes for bodies without outlines, false objects and roles were checked by reading and by their tests, and the first also by the run with a retention.
