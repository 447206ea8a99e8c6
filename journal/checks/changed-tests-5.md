# The first limits, put back or expected to fail

This is an independent check of the tests from 0ec0944 to f42ac82. It follows [the last one](changed-tests-4.md), which listed what was still looser.
It read each line in which only numbers changed, each test whose name is gone, each test that lost a number or an assertion, and each new skip. It ran on two cores of a shared machine.
It changed no product code, and no limit grew. It cannot vouch for the tests that it added.

## Put back, and passing

| Test | What it had lost | Now | Runs |
|---|---|---|---|
| `TestAFailedForwarderCostsUnderASecond` | Its bytes were averaged over 8 s and not 4, which diluted the failure's cost | They are judged at both times | 20 of 20 |
| `TestEachNodeMovesTheLogAboutOnce`, `…NeverFetchesItsOwnPacks`, `…WritesMuchDoesNotCarry` | Their blocks named the holders, which the first did not | They run both ways | 20 of 20 |
| `TestARefusedCopyDoesNotMakeItsHolderSeemLate` | It was gone | After a refused copy, other packs must go to the same holders | 20 of 20 |
| chaos, when a clock jumps over 12 hours | The clock is set back | Chaos is unchanged. `TestClocksThatStayWrongStopNoAppendOrElection` and `TestAMinorityOfWrongClocksHoldsUpNoReplacement` leave clocks wrong, in the simulator | 20 of 20 |

Chaos first demanded health with a clock that was days out. That answer was [a bug](../bugs/consensus/bug-slow-clocks-win-elections.md), and `TestAWrongClockIsNamedAndNeverLeads` demands the opposite.
Every other test in `bodies_test.go` passed one run with no holders named.

## Put back, and failing

The looser tests stay. Each of these is a `TestKnownBug…` beside them, and failed in its known way in 20 runs of 20. Mending any but the last is work on speed or cost.

| Test | The first limit | Today |
|---|---|---|
| `AcceptorsSendManyReplicasTheLogMoreThanOnce` | With 35 replicas the acceptors send the log once, and each a quarter of it. This also stands for the one root of `TestGroupsAreBoundedShallowAndLocal` | twice, and 0.35 |
| `AReplicaThatServesAWholeReaderStillForwards` | It forwards nothing, and nor do two of eight such | each forwards 0.89 times the log |
| `APackTakesOneMoreCopyThanAtFirst` | 4 copies, and 7 after a loss, counting the packer's own. It stands for the mempool's other limits on copies, whose slack is unchanged | 5, and 8 |
| `ALoneSegmentIsUploadedAgainWhenAllBecomeSlow` | Uploads are 1.5 times the log. The stories of whole nodes break that only now and then, so this stages it in the archiver | 2.5 to 3 times the segment is read for uploads |
| `ABacklogOnThinLinksIsSentOverAndOver` | The outage of `lost-quorum`, held to the stories' bound on bytes: 1.4 times the calm's | 2.1 to 3.9 |
| `ALateReaderLeavesMuchOfItsLinkIdle` | `late-reader`, ten seconds behind and not a minute: it gains with four fifths of its spare link | with at most a fifth in its first 10 s. Left to run once, it caught up in 12.5 s |
| `MostClocksAheadHoldUpAReplacement` | Chaos demanded that replacements end, whatever the clocks | With four of seven clocks two days ahead, a newcomer with the right time gets no seat until they are set |

The last is new. The newcomer goes by the majority, and calls itself unfit. That rule is what keeps a node with a wrong clock from a seat, and the node cannot tell the two cases apart. [It has since been fixed](../bugs/consensus/bug-clocks-of-the-majority.md), and its test is an ordinary one.

## Still looser, or still not run by CI

- **A story's first second has no bound on waits.** With the usual 300 ms, 20 starts of 120 failed, with up to 413 ms. A test that looked for such a start needed up to 21, so it would fail by chance, and was dropped.
- **`lost-sources` and `restock`** miss only in some runs, so they cannot be expected to fail. They stay behind `-missed`, with the whole forms of the other two. One run of each: `lost-sources` met its target, and the other three missed.
  The whole `lost-quorum` is too near its bound to be steady, and the whole `late-reader` takes minutes.
- **The ten stories behind `-long`** are not skipped for failing, and are later than 0ec0944. Each passed one run, in 8 to 60 s. That does not show them steady enough for CI.
- **`TestAResendFromFarBackInARemoteArchiveIsAnswered`** needs `-long`, and the pattern in `.ci/run` leaves it out. It passed one run.
- **What `log-stops` may send** follows from the packer's window. Its first figure is not in the history. It sent 18.7 MB of 30.
- **A replica's wait for bodies beside a whole reader** has no test in its package. Nor had it at first: that reader's bytes took none of the link.
- **`make race`** still gives the virtual clocks one processor, as at 0ec0944, and leaves out the stories of whole nodes.

## As strict, or stricter

| Change | Why |
|---|---|
| `TestARevokedNodeIsLeftOnTheWordOfTwoHospitals`: 200 became 300 | The node must stay unused for longer, and calls are bounded again |
| `TestReadOfDiscardedEntriesNamesTheFirstAvailable`: one node became three | Two are silent, and it asserts the same, in one more case |
| The body fetcher's times, the squeeze, 1.2 to 1.1, 40 to 30 ms, and a retention of 128 KiB | These are the first values coming back. The squeeze is still 0.02, and 0.5 runs too |
| `TestRogues`; `TestABacklogOnUnevenNodesMakesNoMoreUploads` | First limits. Seeds 790 to 809 pass; 20 runs of 20 |
| `TestASmallPackOnAQuietLogRidesInItsBlock`: no copy became one | The packer's own copy was always sent, and now counts |
| `TestLostCopiesAndOffersAreSentAgain` spares one acceptor's queue | That queue was empty at first, and now holds one probe of a stream that is whole. Its count is above |
| `TestThreeDeadHolders…`, `TestAStalledCluster…`, `TestALaggingParent…` | Constants became the numbers that they stood for: 40 ms; 1.5 s and 4 MiB; 20 s |
| `TestAHolderWithASlowDiskIsDoneWithout` | The same load, with 10 ms to settle for 150, and a bound on copies |
| The numbers in the tests of listings, receipts, skipped entries and the store's format | They are exact values of a changed format, or of the rule for a run that begins with a used number. The unknown reason is still the first unused one |
| `block[2]` in the guides' test | The pattern has one more group |
| `TestBridgeNeverLetsOneMessageBlockTheRest` delivers one fewer | It asserted the bug, that a later message overtakes one that is given up. It now demands the order of both |
| `TestARestoreKnowsHowMuchAHoleInTheArchiveCosts` | Lost evidence must now cost nothing. The tests that needed a real hole remove the outlines too |
| The two tests of a crash at every write | Their bodies moved into helpers, and also run on blank files |
| 17 of the 26 names that are gone | Only words changed, or the first limits came back. `FuzzDecode` is now `FuzzDecodeSpanFrame` and `FuzzDecodeBodyFrame` |
| New skips | They ask for a missing tool, namespaces, or `-release`, which CI gives. CI runs every slow test. `-without-fixes` tests the tests, as before. `across-anchors` leaves no node to ask |

Of the other nine names, five are above: the refused copy, the three copies, the whole reader, the 35 replicas and the groups.
Four tested a controller that no longer exists, so there is nothing to put their limits on: the congestion window, the sharing of packs by capacity, the archive's pacer, and the backfill's hurry.
The window is now fixed, uploads are not paced, and `TestBackfillKeepsToTheBackgroundRateAndUsesIt` bounds the backfill's rate both ways.

## The race detector's setting, and the order of CI's steps (9eab5af)

Neither catches less. `clear_shadow_mmap_threshold` chooses only how the detector resets its record of newly allocated memory.
A small program raced a write with a write, and a copy with a read, at the start, middle and end of buffers of 32 KiB, 1 MiB, 4 MB and 8 MiB.
All 24 races were reported with the setting, and all without it. Neither reported any of twelve sound cases. Neither reported any of twelve unsynchronised reads of a buffer that had only been allocated.

The simulator keeps its seeds and its verdict. The attacks and chaos keep their own loads and limits, and no longer share the machine with it.

A second reader, who wrote none of them, went through the edits to existing tests that this page describes. Each keeps every assertion and limit, and only adds cases or moves lines into a helper.

`TestAGatewayOnlyNodeDropsARevokedOperatorsOrderToShutOut` later gained a second hospital in its setup, since one acceptor may no longer lift an order. A reader who did not write that found its assertions and limits unchanged.

## The bytes that hospitals read back

A reader who did not write it judged the change to `judgeArchive` and `rereads` in `internal/lab/sim/whole`. **It is needed, and it is not as strict.**
The first bound, 1.5 bytes for each committed byte, forbids a replica to read what it drops, and that was [the bug](../bugs/archive/bug-replica-dropped-last-sound-copy.md). No number, seed or load changed, and a second reading still counts.
But each replica may now read once, uncounted, all that lies beyond its retention and 8 MB more. That allowance follows the bytes uploaded, repeats included, and nothing checks that a drop came after the reading.
The filter's count leaves out a machine's first whole reading of an object with no such cap.

So the first bound is back beside it, as `TestKnownBugReplicasThatDropReadTheArchiveManyTimes`. Four replicas that keep little read 3.3 bytes for each.

## The client's unsteady tests, and the attacks in two commands

A reader who did not write them judged these changes.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `TestARunningClientTellsARestore…` | Yes. A client that is shown the fork rightly reports it, and the test called that a failure | It failed 5 of 5 without its fix, but **was less strict**: a client that took an exhibit for proof of its trail failed the old test and passed the new. The node now hides the exhibit only from confirmations, and that client fails again |
| `TestANodeThatHidesTheOtherAcceptors…` | Yes. It waited for a charter that the client need not fetch before a call | Yes. It failed 5 of 5 without its fix, at both assertions |
| The repeated `Dial` | Yes. A timeout that was chosen for later calls also bounded the setup | In every assertion and later call, yes. No test with a timeout dials while a node is down. `Dial` itself now has a minute, so one that only sometimes outlasts a short timeout would pass |
| The attacks in two commands | No test changed. Their sum came near the default limit of `go test` | Yes. The patterns match each of the 68 abuses once, and every fork. Each keeps its own limits; the sum may take twice as long |
