# An independent check of the tests that changed with the two stores

The question: did a test get easier since 55d34d04, without a cause in the new design?
This check compared the tests' text. It ran no test and changed none. It is partial: see the last section.

## Easier, and not mended

| Test | What changed | Verdict |
|---|---|---|
| `TestQuickSwapsLeaveEveryRetainedEntryOnAnAcceptor`, with one store | The store was lost just after the swaps. Now the test first waits until the newcomers have their copies | A release reads nothing now, but only with two stores or `copies 1`. The case "together, with no limit" has no heir that loses a store at once |
| The same, "in turn, with two stores" | It loses one store at once | The other store can serve the reads, so this does not show what the test's name says |
| `TestItTakesTwoHospitalsToWaiveALeaversCopies`, and the case "away" of `TestALeaverIsKeptWhileTheArchiveMayLackWhatNoAcceptorRetains` | A lost object takes the place of an outage | The design is the cause. Neither test now says what becomes of a leaver while an only store is away |

## Changed with cause

- The case "damaged" has an heir with the same timeout and exit code: `TestALeaverIsKeptWhileSomeBlocksAreInNoStore`.
- `judgeArchive` holds each store to the old bound, and no longer leaves out readings before a drop. That is stricter, and covers the deleted `TestKnownBugReplicasThatDropReadTheArchiveManyTimes`.
- `TestOnlyTheFilesThatCouldMendAStoreAreKept` keeps its assertions, and has two cases where it had one.
- `TestAnOperatorsDay` now has an archive, and ignores the lines of trims among the actions.

## Not read

- All of `internal/archive`, where most of the deleted tests were. Their heirs have not been checked.
- `internal/history`, but for `drop_test.go`.
- In `internal/lab/sim/whole`: `cluster_test.go`, `custody_test.go`, `readers_test.go` and the new files.
