# An independent check of the fixes that salvage snapshots, orphans and old history

An independent tester read d308dcc, 95b0017 and d6125ae, and attacked them at 74c3746 with clusters of three real nodes. This page is as of that commit.

## What broke

| | How it showed | Cause |
|---|---|---|
| 1 | An archive had wholly lost a segment in its middle. `kestrel orphans --genesis` listed 200 entries of 300, named no gap, and exited 0. So did `kestrel orphans` for an era that `--back-to` had given up | Heights that no object claims are doubted only above the base of a recovery that goes on from that same era |
| 2 | A recovery said that no node could serve the blocks below a gap, and asked for a folder that goes beyond it. It had one: an old copy of a node with a retention limit. The runbook says that no repeat will help, but a second `--history` brought them back | A folder is linked only if it has whole blocks in the gap. Its evidence alone is passed over |
| 3 | With every `snapshot` lost, one false page of keys in one folder made the state "unknown". The other folder alone gave the whole log | The chunks of all folders are pooled, and every page within the window is taken |

Given the archive, `kestrel orphans` also listed nothing, and exited 75, when the kept branch had a gap after the point where the branches part. That was seen once.

## What held

- Snapshots were rebuilt for a log of 300,000 entries and for one with 100,000 writers, in about a second. The new era gave the same last entries, and old writers' resends got their first positions.
- In 58 dry runs, bits were flipped in the list, in different chunks of two folders, or in other files. Each went on from the log's end, or failed just as it did with a sound snapshot.
- `kestrel orphans` gave the expected entries and fates from the archive after one recovery and after two. It left the archive and the folders unchanged.
- In 117 copies of an archive, objects were flipped, cut, deleted, or altered and given a matching name. With and without `--genesis`, no false entry was listed, and every short list exited 1.
- Three recoveries had a folder that ended in a lost segment. All that they did not name could be read, and the samples of what they named could not.
  In one, `--history` was also given a folder of an abandoned branch at the same heights. None of its entries was served.

Not tried: a bucket, a fork, a state too large to rebuild, and a linked block that has no certificate of its own.

## The tests

The two `TestKnownBug…` that were replaced have successors that are as strict, and fail without their fixes. `wantSaved` was only split. No limit or fixture was loosened.
Parts of the code were taken out in eight ways. The recovery package's tests failed for five, and passed for these:

- `Reader.judge` checks no signature for a reader of abandoned blocks.
- `linkFolder` does not compare the folder's header with the linked one.
- `LooseChunks` ignores the order in a damaged list.

Each now fails a test: `TestAForgedAbandonedSegmentGivesNoOrphans`, `TestAFolderOfAnotherBranchLinksNothingAcrossAGap` and `TestLooseChunksAreInTheOrderOfADamagedList`.
