# When a client leaves its gateway

## The problem

A client cannot tell a paused or cut-off gateway from a cluster that is electing a leader or is overloaded: in each
case nothing comes back. In the first it should move and resend. In the others a resend, of up to 64 MiB from every
client at once, makes things worse. It must also be off a node that is being replaced before that node is switched off.

Figures are from `kestrel-lab swap` with each change of gateway printed, on one 32-core virtual machine, shared with
other work (load average 30 to 45). They are single runs: believe the counts, and not much in the times.

## Silence

| Option | Result |
|---|---|
| Move after a fixed time | Reasoned: every election of over a second makes every client resend everything. |
| Move when the gateway's heartbeats stop | Reasoned: misses a gateway that is alive but cut off, or that holds one entry back. |
| After a second without progress, ask another node for a fresh head, and move only if that comes first | Chosen. A fresh head goes through the log, so it comes only if that node can commit now. Without a quorum nothing is resent (`TestStalledClusterGetsNoResends`). |

Progress means that the *oldest* entry was answered. The second was later [cut to 60 ms](data-path.md).

We guessed that the fresh head alone would prevent a storm. It did not. With the whole lab on 2 cores and 100,000 appends
a second offered, waits were over ten seconds and pauses of one second were ordinary. Clients made 7 moves for silence,
each with 6,000 to 16,500 entries unanswered, and 4 of them onto a node that was leaving, because it answered first. Two
changes followed: patience is at least twice what the last answer took (up to 8 s), and spares and leavers are tried
only after 2 s, or when no better node is left to try. The same run then had no move for silence.

## Leaving

| Option | Result |
|---|---|
| Wait to be sent away | Reasoned: the new connection and its fresh head are made while writers wait. |
| Ask for the members each second, and whenever a receipt shows a new round | Measured at 20,000 a second: too late. Release came 21 ms after the switch, and both clients that were on leavers were sent away first, with 118 and 299 entries waiting. |
| Ask for the members every few milliseconds | Reasoned: the list has 1,000 members at full size. |
| The gateway says on the append stream that it is leaving | Chosen. It knows when the request commits, about 90 ms before the switch. In three runs all six clients on leavers moved before release, resending 6 to 73 entries. |

The old stream carries appends until the new one is open. What is then unanswered is resent rather than waited for, so
there is never more than one stream to reason about. Under the overload above, leavers were still released before their
clients had moved.

## Reads

A read fixes its range from a verified head and then asks nodes for exactly that range, so any node can finish it. After
a change of node it starts one entry early, and requires the block that it already holds. That links the two nodes'
chains without reading the empty blocks between, and shows a fork if there is one.

Up to four spans are verified at once. `BenchmarkRead`, with the server in the same process and 1 KiB entries, gave 299 MB/s
on 2 cores and 248 and 476 MB/s in two runs on 8. Verifying was a fifth of the CPU time, and most of the rest was TLS,
system calls and copying on the one connection.

## What is taken on trust

Lists of members, refusals and status are one node's word. A false list can cost time, but addresses are kept as a last
resort, and nothing that any node sends is believed unverified. A false gap is caught when the entry before has a receipt.
