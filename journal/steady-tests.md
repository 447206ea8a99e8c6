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
