# Each finding, with and without its fix

An independent check of `0ec0944` found eleven wrong answers or losses (F), and eight stalls (G). Their fixes came one by one, and the data path then changed beneath them.
So each was run again both ways, on real processes, on one 32-core machine with a load average of 20 to 80.

```sh
go test ./cmd/kestrel-lab -run 'TestAbuse/NAME$' -every-attack -without-fixes
go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -parallel 4 -timeout 30m   # about 7 minutes
```

Without those flags, both tests only require that each edit which takes a fix out still applies.

## Attacks

The attacks did no harm in at least ten runs each, or three for the two `fat` ones. Each did its harm in every staged run without its fix, which for most is one.

| | Attack | Without the fix |
|---|---|---|
| F1 | `ghost-index` | a fresh lookup says that the patient has no order |
| F2 | `ghost-ack`, `ghost-gateway` | an acknowledged block vanishes, and no one is named |
| F3 | `old-era` | a resend gets a false conflict, and another a false receipt |
| F4 | `ghost-segment` | the archive has a block only in a piece that every node refuses |
| F5 | `retiree` | a released node's word empties a lookup |
| F6 | `gone`, `deny` | one acceptor ends a read as discarded, and a writer as untraceable |
| F7 | `ghost-kept` | the audit of two readers' folders finds no fork |
| G2 | `fat-join`, `fat-read` | the log cannot be read, and the liar cannot be replaced |
| G3 | `strip` | a newcomer holds 311 blocks with no certificate |
| G8 | `withhold` | an archived order cannot be read |

## Faults with no liar

Each test passed five runs of five, and failed with the harm below without its fix. `plant/needed_test.go` has the edits.

| | Test | Without the fix |
|---|---|---|
| F8 | `TestAWriterIsNotSplicedWithItsDeadSelf`, `TestNoLineLandsWithoutTheLineBeforeIt` | "order morphine, dispense the last order". The Python client's test fails too |
| F9 | `TestReplacementsNeverLeaveTheArchiveAsTheOnlyCopy` | 0 of 50 orders can be read |
| | `TestALeaverIsKeptWhileTheArchiveFailsUntilItsCopiesAreMade` | 0 of 400 |
| | `TestTheStatusSaysWhatOnlyTheArchiveHasUntilNodesHaveCopiedIt` | the status never says so |
| F10 | `TestANodeWithNoAddressForTheArchiveGetsNoRole` | it is seated |
| | `TestAnAcceptorThatLosesTheArchivesAddressCallsNothingDiscarded` | archived entries "have been discarded" |
| F11 | `TestBridgeNeverTakesPartOfAnOrder` | half an order gets `AA`; so does a training message |
| | `TestBridgeNeverMakesAListenerDropAnOrder` | the listener drops two orders of five; it is told not to answer |
| | `TestBridgeNeverLetsOneMessageBlockTheRest` | delivery stays at the first message |
| G1 | `TestEveryHospitalAppendsLargePacksAcrossCuts` (all 32 cuts, once) | two cut links stop the hospitals for 45 s |
| | `TestAnAcceptorThatCannotReachItsLeaderGivesFreshAnswers` | a new client cannot append |
| G3 | `TestAnAcceptorThatWasOffServesWhatItMissed` | a page of 283 MB, which no reader takes |
| G4 | `TestNodesJoinALogWhoseStateIsLargerThanAFrame` | the newcomer never catches up |
| G5 | `TestAResendWhoseBodyIsDiscardedIsAnswered`, `TestAResendFromFarBackInARemoteArchiveIsAnswered` | no answer in two minutes |
| G6 | `TestAReadOutlivesTheNodeThatOvertook` | the read hangs after 31 entries of 1,000 |
| G7 | `TestSlowClocksAreReportedAndNotCountedOn`, `TestSlowClocksWinNoElection` | the status names no clock; appends stop |

G1's first cause went with the homes. What is taken out here is today's cure: the maker's copies to other holders, when the leader does not hear the first ones.
The scripts that first showed F8 to F11 and G3 were run once too, and show no harm.

## What this found

**G1 was not closed.** Four of the 32 cuts failed. In each, an acceptor heard the leader, and could not connect to it. Its running writers went on, but its barriers never
arrived, so a new client that was tied to it could not begin. Only two cuts run by default, and neither is one-way.

| Option (reasoned) | |
|---|---|
| Other acceptors pass barriers on | A new rule between peers, and a liar could displace another node's barrier |
| Ask another acceptor whenever a barrier takes a second | A slow log would then make more calls |
| **Ask another when the connection to the leader has failed** | Built. It is the way that a replica proves freshness. Each such call first waits a second |

**`ghost-index` could not be staged in 3 runs of 24.** The liar was silent as a parent. With one table of peers' health, the replica then asked it for history last, and so never.
The liar now feeds the true log, and 48 runs of 48 were staged.

## What is left

- The log says that it has an archive only from its first trim. Until then a node with no address for it could get a role. That is [fixed](../bugs/archive/bug-node-without-archive.md).
- A read or a lookup whose first block is slow to come may take 25 s to give its error. Only a duplicate lookup always returns within a second.
- In one run with a fix out, a status of three healthy acceptors found no quorum, which fails the test. The machine was overloaded, and the cause is not known.
