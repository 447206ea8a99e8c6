# An independent check of the rule on the only copy

The rule: an entry leaves the disks only for a store that refuses deletes, unless the operator accepts another.
It was tried at `c675ecd8` on real processes: three acceptors that retain 1 MiB, MinIO 2025-01-20 and SeaweedFS 4.18. Amazon was not tried.
"Whole" below means that every acknowledged entry was read back, in order.

## Findings

| | What happened | Verdict | Cure |
|---|---|---|---|
| 1 | Under the runbook's policy on MinIO, a node's keys put objects named `LOG-ID/evidence` and `LOG-ID/outlines`. MinIO then lists nothing in those folders. `archive read` gave 0 of 840 entries. With `bodies` too, so did the nodes, and the status said "has lost", whose advice ends in `lost=`. Object Lock does not help. The bytes stay, and the administrator can undo it | Breaks the rule: such a put hides as a delete marker does | The policy allows puts only under the archive's own names. **The probe does not try this**, so a wider policy on MinIO is still open to it |
| 2 | On SeaweedFS, one object named like a folder of `charters/` is listed after that folder's contents. `archive read` then failed for good with "out of order", and the policy lets no one delete the object | Breaks the rule; the kind of P4 | A listing passes over names that are not objects' |
| 3 | With the evidence and outlines of the first entry's segment in cold storage, `archive read` said "the archive does not have it" | The kind of P9 | `Locate` asks about the block at which its search ends |
| 4 | After a policy is loosened, drops went on until the next probe: 2,160 to 3,360 positions more, in three runs | As documented: up to a minute, by the store's administrator | None |
| 5 | One node had the administrator's keys. The other two went on dropping. It kept its own copy and was NOT HEALTHY at the first look; the log was whole with the bucket removed | As documented: other keys are trusted. L1 if that node is false too | None |
| 6 | Turning versioning on before a roll gives 0161e2d its P4 on SeaweedFS, so the roll's wait for `Healthy.` can fail | Only a wait | A line in the runbook |
| 7 | A misspelt bucket only makes `consortium invite` warn, though the store has answered | Safe: nothing is dropped | None |

`TestALogIsArchivedReadAuditedAndRestoredInRealStores` failed on both stores before cures 1 and 2. Cures 2 and 3 also have quick tests that failed without them.

**Not explained:** once, three stopped nodes that were started again gave no read within 60 s. The machine's load was near 190, others could have taken the ports, and the script did not keep the logs.
The same scenario again, and 15 more restarts of all three, did not show it.

## What held

| Tried | Outcome |
|---|---|
| The guide's `invite` and `join`, with the runbook's policy, on each store | Healthy, and disks stay under 4 MiB |
| The policy loosened, then tightened, under load, on each store | Drops stop and resume. Whole: 17,040 and 13,880 entries |
| Every object overwritten with a node's keys: 396 on MinIO, 301 on SeaweedFS | Whole from nodes and from `archive read`; the audit and a dry run of a recovery pass |
| 12 ways to delete, copy over or upload in parts over an object, in a versioned and a locked bucket of each store | No version was destroyed. One way gave finding 1 |
| A bucket that allows deletes; all three acceptors replaced and erased; the bucket removed | Whole: 2,080 |
| A folder, with `deletable_archive` or `discard` at one node, each in turn; the folder removed | Nothing dropped. Whole: 2,160 and 2,040 |
| Logs of 0161e2d rolled under load: MinIO and SeaweedFS given versioning and the policy, a folder accepted, a folder with no step | No append failed. Whole: 9,400, 8,960, 10,800 and 7,840. With no step, drops end once two of three are rolled, and the status says why. MinIO again with the cures: 11,160 |
| P3, P4, P5: Object Lock in compliance and governance mode, 36 and 38 segments, and 5% of requests given one of eight passing faults (909 of 17,373) | Healthy at 30 looks of 30. Six reads, six audits and six dry runs pass |
| P9: evidence, outlines and bodies made cold in turn | Finding 3. Otherwise the store's reason is given, and all is whole after a thaw |
| P11: 32 descriptions | 27 refused with exit 2. Three are legal, and two are finding 7 |
| The scripts for P3, P4, P5, P9 and P11 | All exit 0 |

The SeaweedFS policy cannot be changed through S3 once it is set, so the run that loosened it left out the denial of policy changes.

## The changed fault tests

| Test | As strict? |
|---|---|
| `TestNothingIsLeftToAnArchiveThatAllowsDeletes` | Yes. It fails if a backup lets `KeepFrom` rise, and `TestNothingMoreIsDropped…` fails if `Release` ignores the probe |
| `TestBlocksAreDroppedOnlyWhileTheBucketRefusesDeletes` | Yes, and stricter. Like the test before it, it missed a probe that lasts 1,000 hours, and one with no verdict that passes for protection. Both are now tested |
| Tests of `Protected`, now of `Probe` | Yes: the same cases |
| The first layout's test | **No.** Nothing showed any longer that a foreign place is not probed. `TestAPlaceThatIsNotTheLogsArchiveIsNotProbed` now does |
| `TestAServerThatNeverEnds…` | **No.** With a command's real tries it allocated 114 MB against its bound of 64 MiB, since an answer that was too long was asked for ten times. That is mended, and the test has its tries back |
| Changes of wording, and of a bucket's name | Yes |
| `TestBadAddressesAreRefused` | Yes. It has every old case, and a legal bucket name so that each fails for its own reason |

This check changed one test itself: `TestAListingThatIsOutOfOrderIsAnError` now lists two objects' names out of order, where it listed two strays. No one else has read that change.
