# An independent test of the fixes to recovery

An independent tester, who wrote none of them, tried to break f64ad3f, 0ce454d, b501273, 7db2580 and 37bfa06. All runs were of the unchanged program at 37bfa06, with each node as its own process.

## What broke

1. **An old segment with only its bodies** (new in 7db2580). With every disk lost, the restore named no missing block. The new era could not read the segment or anything before it, and had not mended it after 150 s.
   By reading, the mender must compare the segment with a header that only the segment has. Before the fix the read failed too, but the restore named the blocks. Losing only the evidence, or only the outlines, was mended.
2. **History from a folder that ends early.** The only disk ended below the blocks that the plan carries, and had an old segment that the archive had lost. The recovery named no missing block, and asked for `--history`.
   That copied nothing, since no hashes led down to those blocks, and succeeded. Given again after the node had run, it worked for a copy. For the node's own folder, which had been set aside, it again copied nothing, and said that it had the history.
3. **An orderly stop during an upload** (new in 7db2580) leaves bodies alone at the end, and `kestrel archive read` then fails and calls the evidence damaged or missing. Nothing is lost, and a restore takes the segment.
   It showed in 8 of 12 stops that were aimed at an upload, 0 of 8 before the fix, and 0 of 24 at random moments with a folder for an archive.

## What held

| Tried | Result |
|---|---|
| 32 recoveries, each with one zeroed sector in some file of the only survivor, a founder or a newcomer, on a log with an anchor | Each era was healthy, and gave the log up to the stated position |
| 40 with four zeroed stretches of up to 16 KiB in each of two folders, from either or both | The 35 that declared no block lost were healthy, and gave exactly the log up to the stated position. The other 5 were made with `--declare-lost`, and their reads were not checked against the log |
| Hashes of the survivors, before and after | None was written to |
| `kestrel orphans` on an abandoned folder, with each of 202 sectors zeroed in turn | It listed all 40 entries, or failed |
| The last segment, and one before it, with each of the three objects sound, removed, zeroed or withheld: 128 cases, each read and restored in dry runs | No loss went unsaid, but that of a last segment with nothing left. Withheld objects can stop a restore even with `--declare-lost` |
| A restore from an archive whose last segment had only its bodies | The era was healthy, and its log and its archive agreed |
| An abandoned era's folder, as `--history` and as a survivor beside a folder with rot at the same heights | None of its entries was given as the log |
| Late `--history` after the loss of the archive, at a node with a retention | The whole log was read, and archived again. On a running node it was refused |
| `node recover` repeated, and then on an erased disk | No second seat |

With no archive, one rotten old block takes the log back to before that block, unless `--declare-lost` is given. In one run that gave up 1,070 of 1,110 entries. The command says so, and signs.

Not tried: a real bucket, failing reads, a recovery that is interrupted, a fork, `kestrel dev restore`, orphans of long segments, and logs of over 65,536 blocks.

## The changed tests

None was removed. Each was judged from its diff, and by taking out what it guards.

| Test | Verdict |
|---|---|
| `TestARestoreDoesNotTakeAFailedListingForAnEmptyArchive` | Stricter: it passed on any error before. It fails if a listing's error is dropped |
| `TestARestoreDoesNotTakeWhatItCannotVerifyForTheEnd` | As strict. It fails if unverifiable evidence raises no doubt |
| `TestWithheldOutlinesBeyondTheEndCanBeDeclaredLost` | As strict. It fails without the exception that it is for. Neither it nor its old form notices if that exception's look at the evidence is taken out |
| `TestARestoreNamesTheOldBlocksThatNoSurvivorHas`, `TestARestoreNoticesRotInOldBlocks` | **One case is now wrong.** They required that old blocks with only their bodies be named as missing, and now require that they are not. That is true only if the era can read them, which it cannot (1, above), and no test checks. The rest is as strict: the second fails without the search for rot. Neither notices, old or new, if the gaps in the listing are ignored |
| `TestRotBelowTheCheckpointIsNotKeptInSilence`, `TestARecoveryNamesRotAmongTheBlocksThatTheLogHadTrimmed`, less their case of a certificate | Rightly dropped, since that rot now loses nothing. `TestRotInWhatAFolderHasTwiceLosesNothing` asks more, and fails without the salvage of a certificate or the setting aside. The first still fails without the reading back |
