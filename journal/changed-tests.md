# Were the changed fault tests as strict?

A fault test may be replaced only by one as strict. When packs, witnesses and the new archive came in, many were changed or
removed. An independent check read the changes since the packages were renamed (`git diff -M ed85e5d -- '*_test.go' internal/lab`),
and those made to new tests after their first commit. Where it could, it put the old limit back and ran the test, on one 32-core machine
that was shared with other work. The gatherer and custody run on virtual clocks.

## Weaker, and the stricter test failed

| Test | What it lost | With that put back |
|---|---|---|
| `TestNothingIsPassedOnToABarredAcceptor` | the stream that is already open | a bug: a replica went on passing packs to a revoked or convicted acceptor, in 3 runs of 3. Since fixed, and tested by `TestAnOpenStreamToABarredAcceptorEnds` |
| `TestAFailedCarrierCostsUnderASecond` | the second cell, in six of seven failures, and half its length | a carrier that hears slowly, or says "later", cost the cell below 1.0 to 1.4 s |
| `TestEachNodeCarriesTheLogAboutOnce` | 35 replicas became 27, and 200 ms became 400 (150 became 400 in two like tests) | with 35, one waited 460 ms |
| `TestLatenessMakesNoMoreBytes` | 8 s to catch up became 10 | replicas still waited 450 ms, against 200 |
| `TestAnAcceptorSaysWhenItIsSecondsBehind` | 2 s to catch up became 4 | failed 5 runs of 15 |
| `TestABacklogOnUnevenNodesMakesNoMoreUploads` | 83 uploads for 81 pieces became 93 | 84 or 85, in 6 runs of 12 |
| `TestAStreamGoesHomeWithoutLosingAnAnswer` | removed with its mechanism, which the documents went on promising | not run: a replica keeps to an upstream until that fails |

All but the first cost only time or bytes. Catching up was slowed on purpose, to spare appends, which explains the two longer waits.
The gatherer's workloads were cut to shorten its tests, and so it went unseen that the first ones fail. These limits remain loose.

## Weaker for no good reason, and restored

- `TestForks` demanded all eight offences only from 1,000 seeds. The first 100 do produce them all.
- `TestThreeOldDisksLoseNothingWhenAllAnswer` got a sharper script, but lost the slow network on which the true disk may lead. Both now run.
- When the archive came back, no test required every node to close its problems any more.
- `TestAFloodOfAsksHurtsNoOneElse` was halved. It and `TestHistoryYieldsToOtherTraffic` then got links with deep queues and twice the limit.
  Both kinds of link now run, each with its own limit. (For history that is 40 ms, where it was 30 at first.)
- The garbage fault knew five of the eleven lanes, and none of the new calls for packs, traces and lookups.

## Weaker, with reason

- Tests of detours, the quiet log, batches, delegations, stripes and the overflow lane went with their mechanisms.
- The simulated operator hands a request to every member, as the client does. Releases in 100 seeds fell from 265 to 194, and are now 218.
- The judge lets an old disk be named for a wrong vouch, because the proof now names its node. It is stricter on who else may be.
- `TestRogues` allows 40 s in place of 10 if an honest node has restarted, which is so in 69 of 100 histories. That is the simulator's limit for any
  healing, but twice the longest seen. It allows a halt only with a proof against the rogue. Both exceptions were made after it failed,
  and after the rogue was made to lie on while it is replaced. So it does not show that a liar can never halt the log.
- `TestScrubRewritesSmallFiles`: a damaged charter is now reported lost and fetched, since it is no longer in memory.
- Fork stories clear what the client has kept, and `TestDefaultCommandsRememberTheirBranch` covers the other case.
- Lookups are left out of the search for a serial order. The direct rule on fresh reads still judges them.

## As strict, or stricter

- Simulator: the earlier intercept in `TestALeaderThatDiesAfterYieldingIsSettledByPromises`, smaller checkpoints, the barrier on resends, and
  `TestAStaleBookingDoesNotOutliveItsMembers`, which stages the fault where the old test compared round numbers.
- Rights: `TestNoChangeIsMadeOnTheLeadersWord` with `TestAnAdminRequestNeedsAnOperatorsSignature`; `TestNoOneSignsForAnotherHospitalOrSystem`;
  and a plan's trim, which the recovery key now signs (an altered plan is refused).
- Chaos: the plain fresh reader, one vouch command, the archive's outages in turn, `long-outage`, and the attacks.
- Storage: `crash_test.go` (names only), `TestEntriesGoOnlyBeyondBothRetentionAndKeepFrom`, and the archive's and custody's other tests.
- The client's filtered read has more lies than before.
- `TestAGeneralSlowdownCostsFewCopies` has had one limit since its first commit. So has `TestADeadNodesShareIsSpreadOverTheRest`, which bounds a node's checks only from above.

## Not checked

The planted bugs that were pointed at new code were read, and still break the same promises, but were not run. The old gateway's tests were matched to
the maker's and the barrier's by name only. A limit that was loosened before a test's first commit cannot be seen in the history.

## A second check, of later changes

Another independent check read the relay's tests, and the changes up to `ac002e4`. It ran on the same shared machine.

**Weaker, and not justified**

- `make race` gives one processor to all eight packages that use a virtual clock, and so sees fewer schedules. The detector's crash is
  recorded only for the relay and the gatherer. The other six passed one run on four processors. Not restored: one run cannot rule out a rare crash,
  and one of the six, custody, had in fact crashed once.
- `TestAGhostIsFoundAsTheClientCloses` tried again whenever `Close` took two seconds, so a `Close` that hangs now and then would have passed.
  Restored: it passed 300 runs of 300, each in under 0.1 s. A machine that stalls for two seconds can still fail it.
- `TestASlowParentIsGivenLess` went from a slowness of 400 to 130, but passes 20 runs of 20 at 400. Both now run.
- `TestLookupReachesTheArchiveWithANewIndex` dropped its check for "damage found" when that failed. The check was right: both stores removed
  segments before they saved their catalogs. That is fixed, with two crash tests, and the check is back.

**Weaker, with reason**

- `TestNoNodeSendsMoreThanThePlanSays` replaced `TestNoLinkCarriesTheWholeLog`, whose promise went with the stripes. A replica now sends the
  outlines up to 3.4 times (limit 4) and an acceptor 1.2 times (limit 1.5), where the limit was 1.1. The gatherer's tests bound the bodies.
- `TestReplicasCatchUpOverThinLinks` has one link of 3 MiB/s, where it had three of 1. Its log grows by 1.5 MiB/s, so 1 cannot pass.
  At 2 MiB/s three replicas waited 1.46 s, against a limit of 1.
- `writer-order` lets a conditional entry's number be skipped, since a refusal uses it up. Plain entries are judged as before, and each
  refusal needs a cause. A conditional entry whose answer was never heard is excused without one.
- Fewer e2e stories run at once. Each keeps its load and limits, but no longer meets syncs of seconds by accident.

**As strict, or stricter**

- The attack `frame` repeats only its opening step. It did harm in 3 runs of 3 without the fix, and none in one run with it.
- `TestReadNeverCrossesToAnotherBranch` fixes which node is read first. The other order could fail a client that was right.
- Bit flips and cuts harm as many other files as before, and one of the index's too. The checker no longer excuses `already_applied`.
  Chaos writes both through hospitals' nodes and with clients' own keys.
- The relay's other tests, the new tests of the client's directory, and the planted bug that was made to compile again (read, not run).

A last independent check read one more change, and found it as strict: `TestAnArchiveOutageIsReportedAndLosesNothing` now requires space to be freed on every node
that filled, where it looked at one node, which as leader may hold no packs.
