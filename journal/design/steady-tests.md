# Steady tests

CI had never passed in one run. So each of its steps that starts processes was repeated on 11 eight-core virtual machines, loaded more
heavily than CI loads its own, and each failure was traced. [planted-bugs.md](planted-bugs.md) has the hunts. These were the rest.

| Seen | Cause | Fix |
|---|---|---|
| End-to-end tests ran out of their two minutes, several at once, in 4 of 11 runs of `go test ./...`. The nodes' logs showed healthy clusters | Each node had a session of its own, and Linux shares processors among sessions first. The test, which holds every client, got one share in about a hundred | Nodes that die with their parent get only a process group |
| "the cluster has no member named …", for one just admitted | The client stopped asking 300 ms after the first list, even if that came from an idle spare and lacked its only node | It waits for the other lists |
| One replica never raised a fork alarm | [All its neighbours were convicted](finding-forks.md#a-replica-among-liars) | Halted nodes call on every member |

The first guess at the timeouts was a stalled disk, since the logs were silent for a minute. They were silent because nothing was wrong.
Longer limits or fewer tests at once would have hidden the first two.

With those fixed, one run on a machine that other work had overloaded failed `TestDemo`, which picks its rate by the number of cores, and one
request for metrics, which the node seems to have dropped after its limit of 5 s. A node now waits a minute for such a request. For a while CI ran the demo by itself; that eased the test after a failure, and was undone.

Chromium hung once for two minutes on the console's page, whose server never blocks. The cause was not found, and it did not recur in
48 runs of that test and 279 of the browser alone. For a while the test started another browser; that was a retry, and was undone. A hang fails it.

After its first whole pass, CI failed on the same code: the lying replica of an end-to-end test had no way to send a stripe, and crashed the test
whenever a child happened to ask it for one. It now sends them. One pass says little about a rare failure.

So eight packages were repeated on ten overloaded eight-core machines: the end-to-end tests 53 times, and the others 28. Two runs failed.
`TestStalledClusterGetsNoResends` could count as resends the entries of a client that had rightly moved before the stall; now no other node has a quorum until the stall is over.
`TestARefusedRequestThatNeverEndsIsCutOff` was cut off, but not cleanly, because its server stood still for the 300 ms that the test leaves it to answer. The wait for
the request's body used up half of the answer's time, which now begins after it. With the process paused for 0.5 s in every 0.7, the test failed 40 times of 40 before that, and none after.

Two other failures on overloaded machines were hunted with busy loops on the same cores. Both came back only when the cores could not carry the work, and nothing was changed for them.
`TestAGatewayOnlyNodeServesWithoutTheLog` takes 7 s on two cores of its own. It passed 76 times of 76, in up to 84 s, with as many as three copies and three loops on those cores.
With four copies and eight loops, all four ran out of their two minutes before the story's first fault. `TestDemo` failed once in 14 runs at 16,000/s on four cores shared with 12 or 14 loops:
the newcomers took 17 s to catch up, and appends were still waiting 10 s after the load. It passed 10 of 10 at 4,000/s.

The simulator has no clock to miss, so CI runs it at idle priority beside the fault runs, which spend much of their time waiting.
Running it beside the race detector's step would hide more of it, but those nodes are the slowest, and nearest to their limits.

## On two cores

`go test ./...` took 1,820 s of processor time, so two cores could not finish it in ten minutes.
Real clusters took three fifths of that, and the simulators most of the rest.

| Option | Verdict |
|---|---|
| Shrink the workloads | forbidden for fault tests |
| Make the clusters cheaper | measured: seven acceptors use over a core at 200 appends a second, and starting them costs little. That is the product's cost, and no test's |
| Each package's flag `-long` | reasoned: `go test ./... -long` fails where the flag is not defined, and where it is, it already means tests that the race detector does not run |
| One variable, `KESTREL_SLOW_TESTS` | chosen. CI sets it for every step, so it runs all that it ran before, with and without the race detector |

A slow test begins with `slowtest.Mark`. Naming it with `-run` runs it too. Of a table, one or a few cases stay in the plain run.
The price is that a plain run sees less: for example 20 of the simulator's 100 histories, and 3 of the 11 stories of whole nodes.

These are all the whole runs since, each with `-count=1`, a warm build cache and no limit raised. Other work shared the cores, on a machine of 32.

| Cores | Load average | Wall | Processor | Failed |
|---|--:|--:|--:|---|
| 2 | 150 to 385 | 11 min 7 s | 728 s | the bridge's test, below |
| 2 | 60 to 310 | 12 min 29 s | 760 s | a load's start |
| 2 | 50 to 135 | 8 min 58 s | 778 s | the staging of `frame` |
| 2, with every fix below | 60 to 270 | **9 min 7 s** | 758 s | none |
| 4, beside 4 busy loops | 290 to 550 | 8 min 31 s | 783 s | none |
| 4, beside 4 busy loops | 110 to 310 | 8 min 12 s | 787 s | three loads' starts |
| 4, beside 4 busy loops | 70 to 135 | 4 min 51 s | 681 s | none |
| 4, beside 4 busy loops, with every fix below | 80 to 270 | **5 min 19 s** | 738 s | none |

The dearest packages, in seconds. The first column is from eight shared cores, and the others from the last run on two.

| Package | Processor, before | Processor | Wall |
|---|--:|--:|--:|
| `cmd/kestrel` | 285 | 192 | 276 |
| `internal/lab/e2e` | 383 | 106 | 100 |
| `internal/lab/sim` | 235 | 82 | 80 |
| `internal/replicate` | 167 | 66 | 58 |
| `cmd/kestrel-lab` | 157 | 59 | 90 |
| `internal/lab/sim/whole` | 156 | 37 | 32 |
| `internal/lab/faults` | 108 | 32 | 70 |
| `internal/lab/chaos` | 126 | 28 | 31 |
| `client` | 17 | 28 | 110 |

### What scarce cores found

| Seen | Cause | Fix |
|---|---|---|
| The demo and two attacks failed with "no node answered", on healthy clusters | A load's ten seconds to connect began before it had enrolled its hospitals, each with about twenty syncs. A slow enrolment gives that very error | The time begins after the enrolments. `TestALoadDoesNotBlameTheClusterForASlowEnrolment` fails without that |
| The attack `frame` once waited two minutes for its victim to book a round | Probably the victim was outranked just after it asked, and the attack asked no more. 549 runs did not bring it back. With that order forced, 3 runs of 4 hung in the same place | The attack repeats its request until the victim prepares. Without the product's fix it still did harm, in 4 runs of 4 |
| A bridge's test filed half a header as a note | A control id ended in the letters NTE, by chance | The test's listener looks for a segment |
| Found by reading: the copies' tests could go on before the archive had their orders | They took a lag of 0 for proof, but it is 0 too before the newest blocks are cut into segments | They wait until the log says that the last order's block is archived |
| Found by reading: those tests could panic in `awaitStatus` | A node read its status twice for one answer. If it lost the lead in between, it named itself the leader and left out the leader's figures | One reading |

The first guess at the first row was a disk that stood still for a minute. A probe then saw no sync take a second during such a failure.
So slow enrolment is inferred from where each failure began. It was not timed.

**Not mended.** Two slow tests failed on two shared cores, in both runs that had their folders on the busy disk:
`TestTheLogOutlivesEveryOriginalNode` and `TestEveryHospitalAppendsLargePacksAcrossCuts`. Each ran out of its two minutes.
Both tests enrol many nodes or hospitals, and adding a node took up to 24 s. With their folders in memory they passed on two such cores, in under a minute.

### One runner for loads, and one for attacks

`swap` and `scale` are each a `loadStory`, which `cmd/kestrel-lab/load.go` runs. `rehearse` stays apart, since no one process there has the cluster.
`fork` and `abuse` are two catalogues of `internal/lab/attack`. So a fork now also gets the ceiling on memory, and an audit of the honest nodes' disks.

### Tests that pin a mechanism

The names of the product's unit tests were read, and fifteen suspects in full. These assert how a thing is done. Each should go with its mechanism, and not before.

| Test | Pins | The promise that it stands for |
|---|---|---|
| `TestADropListsWhatIsNewAndWhatWasListedLongAgo` | that a listing is trusted for 30 s. One case *requires* a drop although the archive has just lost the segment | a drop costs few listings, and nothing is dropped that the archive lacks |
| `TestOneFrameOpensEveryLiveLane` | which lanes are open | a new leader's first block waits for no handshake |
| `TestABusyKeyDoesNotStayInTheBuffer` | the buffer's length | a busy key slows no other key's lookup |
| `TestBlanksAreUsedOnceAndMadeOnlyInANewFolder` | the sizes of prepared files | a new node's first syncs are quick |
| `TestAFlushChangesNoBlocksPlaceInTheRota` | the cutter's numbers | each segment is uploaded once |
| `TestEachNodeHasOnePlaceForItsOwnBarrier` | the leader's queue | one node cannot crowd out another's fresh reads |
