# Keeping each link within its means through a replacement

**Problem.** On separate four-core machines, most runs at 120,000/s fell under the customer's floor, with worst seconds of 0.2 to 4 s.
We had blamed the machines, and lagging acceptors that catch up slowly.

**How we looked.** A throwaway build stamped each batch on every link, and each move of a client, and sampled each machine's processors. In nearly every
bad second most gateways were fine and *one* was not, and it had just been given too much to send.

All figures are measured, on nine four-core virtual machines and one of eight cores for the load, with random payloads. They are the worst second's p99 in ms
and the worst window, of 8 s runs in which the leader and one other are replaced. These runs did not read the log back; `git show 6dd3518:docs/reference/performance.md` has the final runs.
Unless a row says otherwise, they are across seven sites, 5 to 40 ms apart. Changes were added one on another, so each table is against the step before.

## Where a leaver's writers go, and when

They used to leave at once, for a node that had been there before, because [the newcomer had been worse](data-path.md#where-writers-go-when-their-gateway-leaves).
So just as every gateway's copies went from six to eight, seven gateways' load went to five, and often to the busiest.

**We had drawn the wrong lesson.** The newcomer was bad mostly because it was still catching up. Now a leaver keeps its writers until the switch, and they then go to the
newcomer, so the shares stay as they were. A release waits up to a second for them. (At first it waited for any batch, even a reader's barrier, to leave the pool, and a test of fifty replacements ran out of time.) With the pace and the races below, which came in the same step, and a larger first throttle that was not kept:

| | Before | After |
|---|---|---|
| Local network | 105 and 0.92; 102 and 0.94 | 44 and 0.97; 45 and 0.97 |
| Seven sites | 1,163 and 0.83; 561 and 0.85 | 161 and 0.98; 295 and 0.92 |

What was left was the newcomer's cold connections. So it now passes its first few batches on to everyone, who throw them away.

| Passed on | Worst second | Worst window |
|---|---|---|
| nothing | 305, 307, 498 (the last in its first second) | 0.95, 0.94, 0.94 |
| 2 MB | 195, 95, 188 | 0.94, 0.97, 0.95 |
| **5 MB** | 159, 87, 123 | 0.97, 0.97, 0.96 |

## Detours

The busiest gateway takes 31% of the load, and sends 230 to 300 MB/s while the idlest sends 70. The leader now has idle nodes pass its batches on.

| | Every copy direct | With detours |
|---|---|---|
| Links of 1.8 Gbit/s | 1,286 and 0.86; 1,516 and 0.75; one that fell over 3 s behind | 173 and 0.92; 1,212 and 0.81; 138 and 0.91 |
| One client, local network | 89,000/s, and falling behind | 109,000/s, which was all that the client could make; the gateway took 20 ms |
| Two clients, local network | 89 and 0.94 | 63 and 0.94 |
| Links not limited | 205, 259, 245; median 56 to 58 | 444, 170, 381; median 61 to 63 |

So they are slack: they buy nothing on wide links, where they cost about 5 ms of median, and decide the matter on narrow ones. Only reasoned about:

- *Every batch by way of a different node in turn.* It needs no plan, but every block would then wait for the slowest node.
- *Erasure codes.* They bear with a slow node, but make six times as many messages, and messages are what these machines run out of.
- *Each receiver choosing its own source.* It acts only after a link has filled, and a replacement fills it at once.

Three mistakes, each found by a run or a review. A change of round made every carrier look behind, which dropped all detours for a second. A leaver was still a carrier
when it was released, and four nodes then lacked the same batches. That stopped the log for half a second, because a late batch was asked for only once; now one that has been overtaken
is asked of its gateway again. And newcomers were counted towards the majority that gets every batch directly. One early run on the local network had a second of 926 ms that we did not trace.

## A second connection

About ten seconds after they opened, single connections slowed for 100 to 200 ms. That fits BBR, which stops to measure its path every ten seconds, though
we did not catch it in the act, and Reno had slow seconds too. A batch now takes the *overflow* lane if less is waiting there.

| | Worst window |
|---|---|
| One connection | 0.96, 0.95, 0.87 |
| Two | 0.96, 0.97, 0.94; and without detours 0.94, 0.97, 0.96 |

That is thin evidence. It also lets batches overtake each other, so the leader must wait for a gap to fill.

## Racing a gateway that lags

A gateway that was slow but not silent kept its writers. [A hint from the gateway](slowest-appends.md#across-sites) had caused a collapse, so now the client measures:
its gateway and a rival each get a barrier committed, and the rival starts late. With one acceptor's link cut to 950 Mbit/s, less than the log:

| | Worst second, which was the first or second | Worst window | p99 of the run |
|---|---|---|---|
| No races | 3,457; 2,007 | 0.83, 0.79 | 2,933; 1,540 |
| Races | 1,032; 414 | 0.91, 0.95 | 404; 163 |

**The first version was harmful.** It raced after 40 ms, with a start of half the wait. On machines near their limit, clients moved 20 times in 10 s, and each move overloaded its new gateway:
worst windows of 0.61 to 0.76 in six runs, against 0.59 to 0.92 in nine with no races. The start is now 100 ms, and a client stays at least a second. Such chains of moves still showed on those machines.

## Pace

On these machines a node's cost is mostly waking threads and sending packets. With a block every 8 ms and a batch every 6, for 4 and 2.5, a node used about a fifth less processor time.
On one machine that would only add to the wait. So each pace now follows how long a commit takes, within bounds. We did not measure that apart from the first table.

## What none of this mends

The first set of machines had busy hosts: most lost 10 to 30% of their time to them, and were 70 to 85% busy before any replacement. There the worst second was from 0.16 to over 5 s in
over forty runs, whatever we tried, and we could not tell the options apart. A run on orders, which are compressed, still gave 124 ms and 0.95. The tables above are from a second set, on quiet hosts.

Also tried there, with no gain that showed: asking for a second copy only if its gateway had fallen silent, a tenth of the allowance for second copies, and a larger first throttle.

An acceptor still fetches from one node at a time. It matters less, since its writers now leave. With the leader frozen, the worst second was 0.6 to 1.1 s.
It had been 2 to 3 s with the leader cut off, on other machines, so the two do not compare closely.
