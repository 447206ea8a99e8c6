# The gateway learns only from the log

**The problem.** A gateway must tell each client where its entry is, exactly once, while leaders change, batches are
lost, and the same entry arrives through other gateways. Except where it says so, what follows was reasoned about.
It dates from when batches queued at the leader. They now wait [at every acceptor](data-path.md), in the same order, and a gateway
no longer sends all that it holds at once: it has [a throttle](../checks/bugs-found-by-chaos.md#a-quorum-behind-a-thin-link-stopped-instead-of-slowing).

**Replies, or the log.** The leader could reply to each batch. But a reply can be lost, or come from a leader that is
then deposed, so the gateway would need the log as well, and two sources would have to agree. Every gateway follows the
log already. So it keeps its own session table, compares each committed run with what is waiting, and resends the rest.
The price is a second table on each node, and that a loss is noticed by a timer. The comparison is of bytes, not of leaf
hashes, so the gateway hashes no payload.

**When to resend.** "Older than 300 ms" fails under overload. Seven gateways with 24 MiB each queued at a leader that
orders 240 MB/s wait 700 ms, so each would send its whole queue again just when that hurts most. "No progress for 300 ms"
fails the other way: one writer's lost batch is never resent while others progress. The leader's queue is in order, so an
entry counts as lost when it is 300 ms old and either a later one has overtaken it or nothing moves. A test holds each case.

**Finding a resend's position.** After a failover, thousands of writers resend a few entries each, nearly all in the same
few blocks. A walk for each writer reads each block thousands of times. A cache of recent blocks costs about 30 MB for two
seconds at peak, on every node, all the time. Instead all walks go down together, highest block first, four reads at a
time. Measured in a test: 10,000 resent entries of 2,000 writers take under 100 reads. The worst case remains a writer
that sends one entry a block and resends its 16,384th latest: that many reads, which give way to shorter walks.

**Fairness.** A queue for each hospital with a scheduler was the first plan. But if all that a gateway holds fits in the
leader's queue, everything can be sent at once, and only admission needs to be fair. That is two semaphores. A hospital
that floods delays the others by its share of 12 MiB, about 50 ms at 240 MB/s. That has not been measured.

**A path for each entry, or a proof for each run.** A path is about 250 bytes for a 1 KB entry. A proof for a run is
smaller only when runs are long, and with 10,000 writers they are of one entry. It would also be a second kind of proof
for verifiers to get right. Each block's commit is sent once a stream, and each entry gets its path.

**Where the time goes (measured).** One 32-core virtual machine, shared with other work and heavily loaded; three
acceptors; 100,000 appends/s of 1 KB from 10,000 writers over seven streams, all through one node, which also voted and
served a reader. CPU-seconds of that node in 4 s, from the runs whose median wait was 7 to 12 ms:

| | Whole node | HTTP/2 | Gateway's loop |
|---|---|---|---|
| clients send whenever they have an entry | 16.0, 19.4 | 5.0, 6.0 | 1.4, 2.1 |
| the server reads through a 64 KiB buffer | 17.1 | 5.1 | 1.7 |
| each client sends at most 1,000 requests/s, after a burst | 11.2, 12.2 | 2.5, 2.8 | 1.5, 1.4 |

The guess was that window updates were the cost and that a buffer would merge them. It changed nothing. The cost is for
each request, and there were about 19,000 a second of five entries each. Only the sender can mend that.
