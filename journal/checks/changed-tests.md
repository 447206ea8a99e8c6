# Were the changed fault tests as strict?

A fault test may be replaced only by one as strict. When packs, witnesses and the new archive came in, many were changed or
removed. An independent check read the changes since the packages were renamed (`git diff -M ed85e5d -- '*_test.go' internal/lab`),
and those made to new tests after their first commit. Where it could, it put the old limit back and ran the test, on one 32-core machine
that was shared with other work. The gatherer and custody run on virtual clocks.

## Weaker, and the stricter test failed

| Test | What it lost | With that put back |
|---|---|---|
| `TestNothingIsPassedOnToABarredAcceptor` | the stream that is already open | a bug: a replica went on passing packs to a revoked or convicted acceptor, in 3 runs of 3. Since fixed, and tested by `TestAnOpenStreamToABarredAcceptorEnds` |
| `TestAFailedForwarderCostsUnderASecond` | the second cell, in six of seven failures, and half its length | a carrier that hears slowly, or says "later", cost the cell below 1.0 to 1.4 s |
| `TestEachNodeMovesTheLogAboutOnce` | 35 replicas became 27, and 200 ms became 400 (150 became 400 in two like tests) | with 35, one waited 460 ms |
| `TestLatenessMakesNoMoreBytes` | 8 s to catch up became 10 | replicas still waited 450 ms, against 200 |
| `TestAnAcceptorSaysWhenItIsSecondsBehind` | 2 s to catch up became 4 | failed 5 runs of 15 |
| `TestABacklogOnUnevenNodesMakesNoMoreUploads` | 83 uploads for 81 pieces became 93 | 84 or 85, in 6 runs of 12. It has its first limit and workload back, and passes with [the fixed rota](../design/archive-copies.md) |
| `TestAStreamGoesHomeWithoutLosingAnAnswer` | removed with its mechanism, which the documents went on promising | not run: a replica keeps to an upstream until that fails |

All but the first cost only time or bytes. Catching up was slowed on purpose, to spare appends, which explains the two longer waits.
The gatherer's workloads were cut to shorten its tests, and so it went unseen that the first ones fail. [They are restored](#a-third-check-and-what-is-restored).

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
- `TestScrubRewritesSmallFiles`: a damaged charter is now reported lost and fetched, since it is no longer in memory.
- Fork stories clear what the client has kept, and `TestDefaultCommandsRememberTheirBranch` covers the other case.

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

## A third check, and what is restored

An independent check of `0ec0944` found that this page had left out four changes (†), and had excused one that broke a promise.
We then read the other changes since `6dd3518` that are outside the data path.

**Restored**

| Test | What it had lost | With that put back |
|---|---|---|
| `TestRogues`, with three acceptors † | it switched off the liar that it could not remove | seed 802 failed. [The system is mended](../design/removing-a-liar.md) |
| `TestRogues` | 10 s became 40 after any restart | three seeds of 8,060 failed; mended likewise |
| `TestRogues` | the operator asked anew every second, and not once | passes |
| `TestRogues` | a halt was excused if honest nodes held a rival block, and not only if they had voted for it | passes, but for one seed in 5,000, where the first rule was wrong: it overlooked votes for a rival beyond the log's end. Those now count too |
| the simulator's check of nodes' own proofs | a proof of lost state or a wrong vouch could accuse anyone | passes. Besides a liar it may accuse an old disk, as the judge has always allowed |
| the search for a serial order | lookups, since the search took too long | passes: reads that met the same log are now taken in the order of their calls |
| `TestABacklogOnUnevenNodesMakesNoMoreUploads` | 83 uploads became 93 | passes, since the archivers were mended |
| `TestEntriesGoOnlyBeyondBothRetentionAndKeepFrom` | its retention was doubled | passes |
| the client's test of a revoked node | 3 s without a call became 2, and a bound on calls went | passes |

**The gatherer's nine tests** were looser too: in their waits, their numbers of replicas, the squeeze of `TestLatenessMakesNoMoreBytes` † and the size of the flood †.
They got their first limits and workloads back with the third design.

**Still looser, elsewhere.** `make race` gives the packages with virtual clocks one processor, and fewer e2e stories run at once: see above. The planted bug
`pack-held-before-sync` was left to `no-sync`, which covers it only together with the blocks' syncs. `TestRogues` still excuses a halt with a proof, as it has since its first commit.

**Changed because a promise changed.** A cluster is no longer healthy while a member's clock is a day out. So chaos sets a clock back when it ends a jump of over 12 hours,
where it used to leave it. It still demands progress during the jump. The simulator lets a node refuse an honest leader's block if their clocks are over a day apart, which only the new stories stage.

## A fourth check, of the third design

An independent check read every change to tests and to the lab since `0ec0944`, on a machine that was several times overloaded.
All the limits and workloads that the third check asked for are back. Seed 802 of `TestRogues` passes, and so do ten runs of ten with 83 uploads.

**Weaker, and restored**

| Test | What it had lost | With that put back |
|---|---|---|
| all the gatherer's | their blocks began to name each pack's holders, which a lying leader need not do | **`TestLatenessMakesNoMoreBytes` failed 7 runs of 7**: replicas stayed up to 2.4 s behind. Mended, below. Seven tests now run both ways |
| `TestEveryEntryOnceAndInOrderUnderFaults` | packs no longer overtook each other: 10 void packs in five runs, where there had been 91 | passes, with 82 |
| `TestAStalledClusterIsSentLittleAndNothingTwice` | a summary that was sent twice did not count | passes |
| `TestAPackIsCopiedToFiveAndNotToTheLeader` | where the copies go. It passed with the leader holding every pack | passes, and fails with that bug |
| `TestTheLeaderWaitsForAnOvertakenPackButNotForEver` | no spare copies became 0.2 | passes |
| `TestLeaversAreHoldersUntilTheNextMatchmakersAreCommitted` | its replacement was told who leaves, so nothing tested when a node says so | passes, in package `node` |
| `TestAReplicaThatWritesMuchDoesNotCarry` | the case in which all eight are busy | passes |
| chaos | acceptors forwarded every large pack, and by default now forward few | `TestStoriesWithOneCopy` passed its one run |

A source that is only a guess now has a quarter of the window, since each wrong guess waits behind all that the source owes. And one that lacked a signer's
last pack is asked last, as it was before blocks named holders. Together they passed 90 runs of 90. The first alone failed 2 of 60, and the second alone 52 of 60.

**Known, and not mended**

- A leader can also name the wrong holders. In one run that way five of the gatherer's tests failed, with waits of up to 2.5 s. No test has ever staged that.
- `TestLatenessMakesNoMoreBytes` has always let replicas skip what the archive has taken. After the hardest squeezes they skip 14 to 39% of the bodies. At `0ec0944` only one did, by 34%.
- The stalled maker's 4 MiB is the old limit, and holds for the default window. A node's window is a twentieth of a second of its link, or a quarter with one copy, up to 16 MiB.
- The simulator's writers no longer try a spare or a node that has left, as the real maker does not. A corrupt one could.

**Gone with their mechanisms:** the maker's congestion window and capacities, the archive's pacer, excuses for serving readers, a liar's word on its archiving,
and `TestARefusedCopyDoesNotMakeItsHolderSeemLate`: each maker now judges holders for itself, so a corrupt one misleads only itself.

**As strict, or stricter**

- The mempool's limits of 3 copies became 5, with the same slack: the design has one more holder, and the maker's own copy now counts. The test of a slow disk allows less time.
- Seen to do harm with their fixes out: the attacks `archive`, `bomb`, `bomb-seated`, `bulk`, `call-flood`, `capture`, `capture-own`, `custody`, `fetch-flood`, `forge`,
  `ghost-double`, `ghost-hidden`, `hoard`, `sessions` and `streams`. Seen to be caught: the planted `ack-before-sync`, `no-sync`, `early-release`, `resend-applied-twice` and `gap-ignored`.
  The last two now switch off links too, which would otherwise mask them.
- An attack was staged again, at most twice, if its liar was deposed before it struck. Each is now [staged once](../design/the-last-single-words.md#staging-an-attack-once).
- The rest were only read. The judge of unlinked entries looks further back, and still needs a cause. The search for a serial order accepts the same histories.
- `TestFalseObjectsHideNothingAndAreNeverReturned` has two more lies, `TestUncertifiedBlocksAreBounded` a lower bound and a new one, and `TestAConfirmedReadLeavesOnlyItsHighestCommit` an exact count and an audit.
- `TestReadOfDiscardedEntriesNamesTheFirstAvailable` and `TestExpiryStaysWithinOneOriginAndKindOfID` follow new rules, and assert the same. So do the tests of runs that begin with a used number, and the bridge's.
- The index's tests of power loss, damage and a full disk flush its new buffer too. Tests that need dropped blocks now wait until those are really gone.

## A fifth check, of the first limits

An independent check compared each test that the third check had found looser with its first form, and ran it, on an overloaded 32-core machine. It read the other changes since the fourth check, up to `0fb447c`.

| Test | Today | Runs |
|---|---|---|
| `TestRogues` | first limits; the liar of three is not switched off | seeds 0 to 8,059 pass, 802 among them. The longest removal took under 8 s. In 24 the log forks or halts, with a proof, and the liar keeps its seat |
| `TestABacklogOnUnevenNodesMakesNoMoreUploads` | first limit and workload | 10 of 10 |
| `TestLatenessMakesNoMoreBytes`, `…SaysWhenItIsSecondsBehind`, `…NeverFetchesItsOwnPacks`, `TestAFailedForwarder…`, `TestWithNoArchive…`, `TestHistoryYields…`, `TestAFloodOfAsks…` | first limits and workloads | 5 of 5 each |
| `…IsExcused` | replaced by `TestAReplicaThatWritesMuchDoesNotCarry`, with its first times and limits. Excuses are gone, so when all eight write much, all carry | 5 of 5 |
| `TestEachNodeMovesTheLogAboutOnce` | 35 replicas and 200 ms, as at first. **One limit is wider**: see below | 5 of 5 with every first limit, and one run since |

- `TestEachNodeMovesTheLogAboutOnce` lets the acceptors send 35 replicas the log twice, where it was once. That did not follow a failure: acceptors now feed up to three cells, on purpose.
  The test requires exactly twice, and has a new case of 24 replicas with the first limits. `TestGroupsAreBoundedShallowAndLocal` allows three such cells for one.
- `TestBackfillHurriesOnlyForASlowRelease` went with the backfill's rests. `TestBackfillKeepsToTheBackgroundRateAndUsesIt` took its place.
- The liar of `ghost-index` now feeds the replica the true log, [so that it is asked](each-finding.md#what-this-found). What the attack demands is unchanged, and it did its harm in 6 runs of 6 without the fix.
  That change is the check's own, and the sixth check has read it.

## Whole nodes on scarce machines

[These stories](../design/scarce-machines.md) changed after their first commit. Three changes followed a failure, **which the rule forbids**. The sixth check found them, and they were undone:

- `history` had left out a newcomer's first burst, and `thin-downlinks` had lost its archive. Both faults are now fixed in the system, and both stories are as at first.
- `two-cells` had been given 3 s for a delivery. It has 1.5 s again. It then failed about one run in five, until [the cause was fixed](../design/scarce-machines.md#what-it-found). It needs `-long`, as it always did.

The other bounds that had been widened are back too, but for these. A seventh independent check, which only read the code, listed them:

- When all are short the archive's bytes may be 3 times the log, for 1.5, and in `slow-bucket` 1.75. No failure prompted that, but the first bounds fail about one run in a hundred and in thirty.
- What `log-stops` may send grew with the window.
- The calm begins only when the backlog of the start has drained, so the entries of that time are held to no bound on waits.

That check also found two other changes as strict: `--slow-other` slows a real disk, and with `--rate` an attack's honest load has a process of its own.

## A sixth check

An independent check read the changes from `f6b586a` to `39f1a55`, and ran the stricter forms on a shared 32-core machine. The verdicts are of the tests at `39f1a55`.
The last two rows have since been given their stricter forms, and [the section above](#whole-nodes-on-scarce-machines) tells of the rest.

| Looser | After a failure? | In its stricter form |
|---|---|---|
| `thin-downlinks` has no archive | yes | the fault is still there: see below |
| `history` leaves out a newcomer's first burst | yes | passed 32 runs of 32, which is too few to rule out one in 30 |
| `two-cells` was written with 3 s for a delivery, where others have 1.5 | yes | failed 3 of 16, with up to 1.9 s |
| `slow-bucket` may upload 1.75 times the log, for 1.5 | none recorded | failed 1 of 32, with 1.6 |
| When all are short, the archive's bytes may be 3 times the log, for 1.5 | no | failed 1 of 162, with 1.8 |
| When all are short, waits, deliveries and copies have wider bounds | no | passed 162 of 162, so there was no need |
| `narrow-uplink` may wait 1 s, for 0.6 | no | failed 4 of 32 before the maker's window had a floor, and none of 31 since |
| `TestAFailedForwarderCostsUnderASecond` ends before the carrier is tried again, since that backoff went from 2 to 4 s | no | with 8 s it passed 6 of 6 |
| `TestBackfillKeepsToTheBackgroundRateAndUsesIt` sees the charge, and not the wait. It passes with no wait, and with a hundred times the cost | no | with two holes it passed 200 of 200, and it fails with no wait or three times the cost |

`busy-processors` broke the archive's 5 s too, in 3 runs of 90. That led to [the cause](../design/scarce-machines.md).

- Wider because the design changed: the two tests of cells, and what `log-stops` may send. The tests of the relay and of history keep their times, though their backoff went from 10 to 4 s.
- As strict: the liar of `ghost-index`, the folders of the ghost test's archives, the crashes during a drop, and the race detector's packages, of which only the stories of whole nodes are left out.
- `TestWhatRotSilences` is as strict. In the layout that it now avoids, the node is still silenced, and rightly drops its torn last write.
- Stricter: each attack is staged once, and all have the ceiling on memory. `streams` now ends after 10 s, and still does its harm without its fixes.
- Run once each way, with harm only without the fix: `frame`, `jam`, `gone-upstream`, `bulk`, `sessions`, both `fat` attacks, and ten `ghost` attacks.

## An eighth check

An independent check read every change to the tests, the lab, `.ci` and the Makefile from `a155454` to `97a435e`. It ran on a 32-core machine with a load of 90 to 280.
No limit, timing or seed was loosened. But two faults grew weaker when eleven lanes became six, though no line of theirs had changed but for names.

**Weaker, and restored**

| Test | What it had lost | How that was seen | Now |
|---|---|---|---|
| `replica-flood`, `spare-flood`, `released-flood` | Gossip waited behind the asks for history, so its limit of 2,000 answers a second tested little. Junk closed the connections of the long frames that decode | With the gossip's budget taken out, `replica-flood` counted 3,488 answers before the change, and passed with 178 after it | Each topic also has its lane to itself in turn. The same bug gives 7,279 answers, and fails. The three passed 12 runs of 12. The longer flood takes a node to 679 to 803 MiB of its 1,024, where it was about 340 |
| the garbage fault | Nonsense closes its connection until the next dial, and seven topics shared two | Between two bare networks that refuse every frame, each of those seven had 14 to 37 frames arrive, for 82 to 85 | Four keys send, so each topic has a connection again. Its test and one seed of chaos pass |

The check made these two changes itself, so it cannot vouch for them. Both keep all that the faults did before.

**As strict, or stricter**

- `bomb-lanes` leaves out the junk of two topics, and allows 944 MiB for 1,024. A node took 804 MiB, and 1,086 without the fix. Before the change it took 802 and 1,174. Each ran once.
- `frame` asks for its handover for longer, and demands the same. It did its harm in 3 runs of 3 without the fix, and in none of 3 with it.
- The 28 tests whose names are gone were renamed, and only words changed in them. The constants of time that tests now share have their old values.
- Each slow test has only gained its mark. `.ci/run` sets the switch for every step, and so do the race targets. A plain `go test ./...` or `make test` now leaves them out.
- The runner for loads keeps every check of `swap` and `scale`. The runner for attacks keeps every check of `fork`, and its 3 minutes. `scale` and `fork` gain checks.
- CI's small rehearsal fills 128 MiB of blank files on each node, for 1.5 GiB. It writes about 12 MB, and its load, times and verdict are unchanged.
- The tests of copies wait until the archive has the last order's block, where a lag of 0 used to do. `swap --readers` now replaces two acceptors too.

**Known, and not mended**

- `make race` now gives package `mllp` one processor, since it has a new test on a virtual clock. Its one older test starts no goroutine, and the bridge's tests in `cmd/kestrel` race on many.
- Four new stories of whole nodes [miss their bounds](../design/readers-and-recovery.md), and need `-missed`, so CI does not run them. Three new stories allow 3 s for a delivery, where the older ones allow 1.5.

## A ninth check

An independent check read the changes to existing tests and fault harnesses from `5d6f6595` to `bae925a6`, and `34d27f8`.

- **Restored.** The light node's step of being cut off could pass with no lookup. Its sources now hide their heads before they stop, so it cannot learn that it lags, and the lookup is required. It passed 4 runs of 4, one with the race detector. The check made this change, so it cannot vouch for it.
- **Weaker, with reason.** `TestManyOriginsMakeFewPacks` allows a p99 of 150 ms for 130, and half the packs, since the gap is longer by design (136 ms, 3,947 packs a second). `34d27f8` sheds a feed from a lag of 2 s, for 0.5, and its test followed. The bound of four wide pages went, and its test with it.
- **As strict.** The story of `dfc434ab` demands the same fork. A stall freezes as many nodes for as long, though it would miss a change of leader before the event. Tests of orders changed with the rules for dispenses, searches and users.
- The older scenarios of `outside` keep outlines on, as before. `no-outlines` and `outlines-off` came later, and were not read.
- Every planted bug's text still applies, and the images' five are caught. The other planted bugs were not run.
