# An independent check of the promises and tests that changed since 55d34d04

The question: does a promise say less, or has a test become easier, without a cause in the design?
The checker wrote none of the changes. It read the diffs, matched each deleted test with an heir, and ran the tests that it wrote or tightened.

No promise was weakened without a cause. Three tests had become easier than their cause required, and eleven behaviours had lost their tests.
All those tests are back, and pass. So the check found no fault in the product.

## Promises

| Promise | Change | Verdict |
|---|---|---|
| 14, 32, 40, 60, 65, 69 | only the names of their checks. The exception to 69 is now of a log that has yet to list its stores | the same, or more |
| 35, 43 | appends are refused while most acceptors' disks are full | as [designed](../../docs/design/archive.md). 43 excuses disks that anything has filled, since a log with no room can do nothing else |
| 35, 183 | an old resend gets `AR` while every store is away | as designed. Nothing tested that one store is enough for `AA` |
| 42, 58 | revocations and disowned eras; a lookup that could join two eras is refused | more |
| 70 | a drop and a release rest on the checks at the trim | as designed |
| 75 | the clause on a hospital's own patient is struck | it contradicted 74. The judge in `outside` holds just the new words, and its self-test has a case for each |

These words were untrue, and are mended:

- The note on 35 said that every drop rests on a probe of the last minute. A nearly full disk drops its cache while a store is away.
- The exceptions to 63, 67, 76 and 77 told of bugs that are fixed.
- `kestrel lookup --help` had the old words of 75. SECURITY.md and the known issues put a client's limit above the peak.

**Two earlier promises of the FHIR guide do not hold.** A search of a patient with HL7 entries gets 409, where it was answered with a warning.
And criteria that match nothing get 503 once the log is longer than its index. Both are as in 55d34d04, and the guide says so.

## Easier, and mended

| Test | What had changed | Now |
|---|---|---|
| the story `sealing` | It ended with its trouble, as the stories of damage do. It has no damage, and used to meet all the usual bounds | It meets them again |
| `TestQuickSwapsLeaveEveryRetainedEntryOnAnAcceptor` | An only store is lost once the newcomers have their copies, and not at once. `copies 1` is the cause, but no case had the default | `TestQuickSwapsLeaveNoEntryToAStoreThatIsOnlyABackup` has both old cases, with the old timing |
| the rest that ends `TestNoBlockLosesItsLastCopy` | An idle log had 20 s to stop, and then 120 s | Blocks and reports have 20 s again. Only tasks may take longer |

The first limit of that rest was wrong for tasks. With it seed 919 fails: a node on a slow store is still reading five blocks that it was told of, one after another, and then stops. Seeds 1 to 1,000 pass with the new rule.

## Behaviours that had no test

| Behaviour | Test |
|---|---|
| an old resend gets `AA` while either of two stores is away | `TestAnOldResendGetsAAWhileOneOfTwoStoresIsAway`, `TestAScopedHospitalsResendGetsAAWhileOneOfTwoStoresIsAway` |
| a FHIR resend with no key lands once, whenever its first copy comes | `TestAResendWithNoKeyLandsOnce` |
| `lost=`, `from=`, `expire=` and `discard` take a majority, from the address to the drop | `TestAGapIsDeclaredByAMajorityOrNotAtAll` |
| the blocks below a gap stay guarded | `TestWritingOffAGapFreesTheDisksAndLeavesTheBlocksBelowItGuarded` |
| what has expired is not missed | `TestWhatMayExpireOrIsWrittenOffIsNotMissed` |
| a backup is mended below a declared loss | `TestABackupIsMendedBelowADeclaredLoss` |
| nodes that each have a folder of their own drop nothing | `TestNothingIsDroppedToPlacesThatTheNodesDoNotShare` |
| an only store is filled again after `kestrel archive mark` | `TestAnOnlyStoreThatIsLostIsFilledAgainOnceItIsMarked` |
| a false snapshot keeps no true one out | `TestOneSoundSnapshotIsStoredWhateverALiarPuts` |
| a block with no header is not taken for expired | `TestABlockThatANodeCannotDateDoesNotPassForExpired` |
| before the switch, a block that comes due late is read back too | `TestUntilTheSwitchWhatANodeTurnsOutToHoldBelowIsReadBackToo` |

The birthmark's sync never had one, and the lab's disks do not see that file. `TestABirthmarkIsReplacedOnlyByOneThatIsSynced` makes the sync fail, and requires that the old file stays.
It stages no power cut. It, and the tests of the false snapshot and the undated block, each failed with its rule taken out. The others were not tried that way.

## Changed with cause

- **The old archiver's other tests** have heirs in `custody`, `verify`, `upload` and the two simulators, or were of what is gone: shared checks and their freshness, the leader's errands, the making of tiles, and a probe before each drop.
- **In `paxos`, `state`, `health` and `client`** the deleted tests were of live logs below version 8, or of a release that waited for a reading or for restocking. Their code is gone too.
- `TestANodeRestartsInAnEraThatDeclaredALoss` replaces a test of a checkpoint that only a rollback to 0a5b7b2 needed. It replays the block that the checkpoint hid, which is harder.
- `TestLookupsOutsideAScopeAreLimited` makes its last patient the hospital's own, since a key at its limit is now refused every stranger. `TestProbesOfStrangersAreLimited` holds that.
- **The three fuzz tests of frames** allow two encodings only in the tagged fields at the end. A rule that those keep their values was tried, and taken out: a reader bounds the time in a `Room`.
- **The judge in `outside`** allows a second note for each FHIR key, and no longer takes a refused lookup's line for an answered one's.
- **The planted edits** follow moved text. Five went with their subjects, and `uploader-is-believed` and `one-store-will-do` stand in for those of the reading before a drop.
- The stories of rot now speed the scrub up, since a drop no longer finds rot. `TestLimitADropDoesNotSeeRotThatNoOneHasFound` shows that limit.
- `TestConditionalUpdate` gets 503 where it once got 412, since a copy of that update could still land.
- `judgeArchive` and `mostSent` are stricter than in 55d34d04.

## Not checked

- The planted bugs were read, and not run.
- No test counts the downloads that a run of rotten segments costs, as `TestARunOfRottenSegmentsIsNotFetchedOverAndOver` did for a drop.
- No test of whole programs releases a leaver while an only store is away, with `copies 1`. `TestWhatANodeKeeps` and `TestAWitnessKeepsALeaverOnlyForBlocksThatMayBeInNoStore` hold the two halves.
- In the tests of Python, `disclosure` and `scope`, only the removed lines were read.
