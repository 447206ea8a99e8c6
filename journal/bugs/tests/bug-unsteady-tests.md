# Tests that failed only now and then

**How it showed.** CI refused two large changes, each for one test. An independent check then found more, and forced each to happen.

| Test | Cause | Fix |
|---|---|---|
| `TestReadOfDiscardedEntriesNamesTheFirstAvailable` read `"abcdefgh"` | Only the first node said "discarded". A reader rightly leaves a node that is silent for 300 ms, and the others had the entries. Holding the first node up gave the same words every time. The client was right: those entries were the log's | The others are silent, and the test waits until the first is known to be a member. A second case holds it up for a second |
| `TestReadNeverCrossesToAnotherBranch` | The same | The same silence |
| `TestACrashDuringADropLeavesNoDamage` | Two goroutines called the test's hook with no lock | `vfs.Mem.CrashesDuring` has the lock |
| Tests that kill a fake node | Its port could go to another test's node, with the same keys | No address is given twice in a process, and a killed one is refused |
| `TestAGatewaysUpstream…` | The fake's list did not say which node was a gateway, so one slow call lost it its place for good | It says so, as the real server does |
| `TestALookupEndsWithItsLink` found a leak | The goroutine was a new connection of the package's own operator, which lives through all its tests | It passes over HTTP's goroutines, which no lookup has |
| The attacks `frame`, `jam` and `ghost-…` | The nodes rightly replace a rogue that a busy machine holds up, and the script then waited in vain | The nodes' clocks wait for the rogue (`attack/lockstep.go`) |
| The attacks `trim` and `pad` (by reading) | The same | `trim` uses the lockstep. `pad` stands again until it opens a round. Each still does its harm with its fix out |

One case was the product's: the archive's nodes waited out an idle liar one after another, which took 8.35 s against a limit of 8. The fixed rota replaced that code.
With the first lie placed at ten different instants, it now takes 6.3 to 6.6 s.

**Fifty replacements.** `TestFiftyReplacementsEachErasingItsLeaver` took 110 s of its 120 on an idle machine, and ran out of time on a busy one. Nearly all of that was waiting for statuses.
A status waits half a second for the cluster to be healthy, which it is not while newcomers copy history. One such wait [had been doubled by a fix](../status/bug-status-was-one-nodes-word.md).
Another was needless: `kestrel dev add` asked for a status only to see a name among the members, and now asks for the members. The test is unchanged.

**Two stories under the race detector.** `TestNodesJoinALogWhoseStateIsLargerThanAFrame` and `TestAnAcceptorThatWasOffServesWhatItMissed` ran out of their two minutes, and CI refused a third change.
The first had done so once before, and was wrongly put down to other work on the machine. Both move hundreds of megabytes, and spent half of their processor time in the kernel.
`perf` showed why: for each allocation over 64 KiB the detector maps its shadow memory anew, which interrupts every processor, and that is dear in a virtual machine.
`make race` now sets `GORACE=clear_shadow_mmap_threshold=4194303`, with which it clears that memory instead. The tests are unchanged.

| On 32 busy cores | Before | After |
|---|--:|--:|
| `TestAnAcceptorThatWasOff…` | 47 to 55 s | 15 to 26 s |
| `TestNodesJoinALog…` | 84 s | 45 to 49 s |

Some of the second column was taken with a larger figure, which was a failed attempt: from 4 MiB on, each node's huge pages cost 1.6 GB of shadow, and the tests filled 125 GB of memory.
`.ci/run` also now waits for the simulator before the attacks and the long stories, which had the least time to spare.
The eighty attacks run one after another, and took 485 to 597 s of the 600 that `go test` gives a package. They now run as two commands. Each attack keeps its own limits.

**A hunt for more.** Every package's tests were run over and over beside busy loops, in shuffled order: ten minutes plain, and ten under the race detector. Only `client` failed, twice, with 32 tests at once on one processor under the detector. CI runs four, on all processors.

| Test | Cause | Fix |
|---|---|---|
| `TestARunningClientTellsARestore…` | A confirmation in the background was shown the fork that no one was meant to see | The fake node shows no evidence to a confirmation |
| `TestANodeThatHidesTheOtherAcceptors…` | A charter that takes over a second is left to the first call, and the test made none. Delaying the charter gave the same wait | It makes a call first |
| Four tests with a timeout of 1 s | That also covered `Dial`, which must succeed | The fake dials until it has, and the calls keep their timeout |

Four more ran out of a timeout or a grace of 2 s or less, and are unchanged. Eight copies of the package's tests at once, each run as CI does, then passed.

**Cost.** None. No limit, workload or seed changed, but that a short timeout no longer bounds `Dial`. [An independent check](../../checks/changed-tests-5.md#the-clients-unsteady-tests-and-the-attacks-in-two-commands) judged the last changes.

## The client's tests that starved each other

An independent check found seven more in `client`, with `-race -cpu 1 -parallel 32` on a busy machine. One such run failed all seven, and four others. These changes have yet to be checked by someone who did not write them.

| Test | Cause | Change |
|---|---|---|
| `TestALiveBranchCannotOutrunAProofOfTheFork` | [The product was wrong](../status/bug-forked-client-gave-a-branchs-status.md). Also, the client's routine call for the head could pass for its call for the proof, and let the other nodes answer too soon | The client first asks for the log's end, so that the fake can tell the two calls apart. The test runs alone, and shares its body with a new one |
| `TestNoOneNodesWordMakesTheStatus`, where a branch goes on | By reading, the same fault of the product | None |
| `TestOneHospitalsWordConfirmsNothing` | Its timeout of 1 s is meant for `Close`, and also covered a read with real syncs | That read has only the test's minute, and `Close` keeps its second. The test runs alone |
| `TestAnAppendOutwaitsItsTimeout…`, `TestAReadThatMeetsAnUnreadableBlockTimesOut`, `TestNamedNodeIsTheOnlyOneUsed`, `TestTimeoutCountsNeither…`, `TestStalledClusterGetsNoResends`, `TestALeaderThatAloneIsFresh…`, `TestALongProofOfLostState…` | The fake nodes share one processor with 31 other tests, and gave no answer in 1 to 3 s. The client rightly gave up | They run alone |
| `TestARevokedNodeIsLeft…` | For the same reason its 300 calls and more took over its minute | It runs alone |
| `TestOneNodesRefusalIsNotFinal`, `TestAGhostIsFoundAsTheClientCloses`, `TestWriterSignsForItselfUntil…` | They failed in the next such run. By reading, the first two outran the client's 1 s for a second opinion and its 2 s to confirm. The third ran out of its minute | They run alone |

"Alone" means only that `t.Parallel` is gone. No workload or assertion changed, and one step left its timeout: the first read of `TestOneHospitalsWordConfirmsNothing` has the test's minute, where it had 1 s. The package's tests take longer by the sum of their times.

None of these failed once it ran alone. But two such runs of the whole package did not pass: on a share of one processor, five of the tests that still run together ran out of their minute.
They were `TestALongReadKeepsLittle`, `TestOneNodeCannotMakeALookupCrawl`, `TestANamedNodeCannotMakeAFreshReadStale` and the two `TestALiarCannotHoldUpAStatus…`. They are unchanged.

## Clusters that were given the same ports

**How it showed.** In another hunt, four tests failed with "address already in use", all on ports just above 61000.

**Cause.** `kestrel dev` begins its search for ports at a random one. Half of those lay in the system's range for outgoing connections, and so all led to the first port above it. Clusters that share no list of ports then clashed.

**Fix.** The start is drawn from the ports that can be given. `TestClustersThatShareNoListSeldomGetTheSamePorts` fails without that. It costs nothing.

**The rest of that hunt.** It ran at `386c6f9`, at load averages of 220 to 350 on 32 cores. In ten minutes and 14,620 runs of packages, four more tests failed. Under the race detector, 26 failed in 56 runs; that hunt was stopped before `internal/replicate` ended.
Those were in `client`, on one processor; in `internal/lab/e2e`, on two; and the runbook's and the console's. The ones that were read had run out of time, or had a client turn away from a starved fake node. Not all were traced, and none was changed.
A run of CI beside that hunt failed in the same way. The same tests passed when the load had fallen.

## A folder that was written to as it was removed

**How it showed.** A story passed, and then failed to remove its cluster: "directory not empty". What was left was a client's list of members, written during the removal.

**Cause.** A story that ends before its load did not wait for the load's clients to close.

**Fix.** Removing a throwaway cluster first ends its loads, and waits for them. That also serves the demo and the attacks. `TestRemovingAClusterEndsItsLoadFirst` fails without it. No story's limit or workload changed.

## A test that needed the last of many faults to be the right one

`test_no_others_are_believed_against_the_own_node_that_an_entry_is_owed` was suspected, and was not seen to fail. It gave a lookup 3 s, and wanted the last problem to be the entry that was left out.
If one round of the nodes takes longer than that, the last problem is a timeout. The lie now ends once the client has rejected three answers, and the lookup and the page must then be whole.
