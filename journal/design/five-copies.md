# Five copies from the hospital

## The problem

At `0ec0944` a hospital sent each pack to one acceptor, its home, which copied it to three more. The pack needed all four, so any slow one was felt.
Makers were steered among homes by capacities, rations, shunning and a congestion window.
Each of those took a busy processor for a full link, and answered with more work. On busy hosts the rehearsal collapsed.

## How it was measured

Every figure is from virtual machines in seven sites, 3 to 30 ms apart, with links of 300 MB/s and 120,000 random appends a second.
They have four cores, or eight at the two busiest hospitals and the archive. Their emulated network takes about one core, and their hosts were busy.
Each row is **one run** of 30 to 40 s, and the same code can differ by a quarter from one run to the next. So only large differences mean anything.
The longer runs of the final code are in [performance.md](../../docs/reference/performance.md).

Times are in milliseconds. "Worst" and "window" are the worst second's p99 and the worst window at each replacement.

| Hospitals | Code | Median | Worst | Window | What else |
|--:|---|--:|--:|--:|---|
| 16 | the yardstick | 51 | 92 | 0.98 | |
| 16 | `0ec0944` | 293 | 2,261, 1,565 | 0.65, 0.75 | delivery took 18 s |
| 16 | five copies, a window of 5.6 MB | 158 | | | the busiest hospital fell 13 s behind |
| 16 | a window of 14 MB, [blocks applied once](apply-once.md) | 122 | 453 | 0.85 | |
| 16 | [streamed outlines](background-rate.md) | 102 | 2,056 | 0.88 | the third hospital's uplink was full |
| 60 | the yardstick | 63, 60 | 111, 103 | 0.94, 0.96 | two runs |
| 60 | a pack every 15 ms | 770 | | | **collapsed** to 93,000 a second |
| 60 | fewer packs as the log slows | 146 | 7,471 | 0.86 | it began 3 s late, and the busiest hospital never recovered |
| 60 | the same, with `GOMAXPROCS=8` | 125 | 358 | 0.86 | no clear effect, and not kept |
| 60 | the same, begun on time | 141 | 463, 326 | 0.75, 0.91 | |
| 60 | the same, with **one copy** | 183 | 594, 610 | 0.77, 0.73 | |
| 60 | a pack is late after 50 ms, not 25 | 125 | 412 | 0.85 | not kept |
| 60 | the leader holds only when it must | 141 | 352, 297 | 0.89, 0.90 | its first two seconds had a p99 of 1.4 s |

## The choices

**Five copies or one.** Both are in the code, behind `[link] one_copy`. Five won by 42 ms, which is about the hop and the queue that one copy adds.
One copy cut the busiest hospital's uplink from 170 MB/s to 77, and tripled the acceptors'. Five is the default, and one is for a hospital with a thin uplink.
On links of 180 MB/s, five copies put the busiest hospital 9 s behind, while with one no backlog grew. A node now [falls back by itself](the-last-milliseconds.md#one-copy-when-five-do-not-fit).

**The window is fixed.** It is a quarter of a second of the link, divided among five copies.
We first sized it for the latency that we hoped for. A window that is too small does not show as latency in the log: it shows as a backlog at one hospital.

**The time between packs.** A fixed 15 ms is the yardstick's rule, and it lost.
Sixty hospitals then make 3,600 packs a second however slow the log is, and each costs every node the same. The leader's loop starved, and nothing relieved it.
Now a maker waits 6 ms for each of its packs that is on its way, which makes about 2,300 a second. That keeps no estimate, but it is feedback, and the collapse above is its excuse.
It costs a fast log something: on loopback the median is 25 ms, where `6dd3518` has 14.
A fixed number of packs in flight was only reasoned about. On a fast network it makes packs until the processors are full.

**Who holds.** Every append waits for the leader's processor, so the leader is the last choice of holder. It took three tries to say when it is needed all the same:

1. When three others had lagged within a second. A busy leader reads their word late, so it was sent more, and was busier.
2. When, besides, some pack had been late. On busy machines one always had been, and the leader held nine packs in ten.
3. When three others were each missing at the commit of their last pack. That needs no timer, and the leader then held a quarter.

The median did not clearly move, since the other holders took on what the leader shed. It is kept because the first two rules fed on themselves.
Waiting 50 ms before a pack counts as late halved the extra copies. It failed `TestThreeDeadHoldersCostFewCopies`, so it stays at 25.

**The client stays.** It used to leave its hospital's node once an entry had waited a second, and sign for itself. It came back only when it had no backlog.
But its own maker has a smaller window than a node's. After one stall the busiest hospital was 7 s behind for the rest of the run, with an idle node beside it.
Now it leaves a node that answers nothing for a second, or is 5 s behind. Late readers likewise give their own node 2 s.
No test stages this. The evidence is a run in which all acceptors were frozen for 3 s: 5 s after the thaw the median wait was under 400 ms, and the longest, of 10 s, were falling by half a second each second.

## Where the rest of the time goes

Medians from timers put into one build, with sixty hospitals. The yardstick's whole wait was 60 ms.

| Stage | ms | What distance alone would cost |
|---|--:|--:|
| waiting for the next pack (the yardstick: 8) | 12 | |
| to the leader, and the proof back: what is left of the pack's 93 ms | 29 | about 16 |
| from the offer until four holders have synced, and said so | 31 | about 10 |
| waiting for a block | 4 | |
| from the proposal to its certificate | 29 | 10 to 13 |
| the rest of the 125: the client, and the busiest hospitals' longer waits | 20 | |

A voter takes 2 ms to apply a block and 5 to sync it. It hardly ever waits for word of the holders: the median is 0.1 ms, against our guess.
A vote came about 14 ms later than distance and those explain. Under load, TCP's own round trips were 6 to 10 ms above their least.
Proposals carry every pack's summary to eight nodes, which the yardstick's do not. We suspect them of the rest, and have not shown it.

## Left

- With one acceptor on a very slow disk, on one machine, the worst second is still about 190 ms, and delivery is slower than at `0ec0944`. A spare copy should hide that disk. We have not found why it does not.
- During the 3 s stall makers sent their windows again, probably as connections timed out. Even small hospitals then waited 3.9 s.
- The retry budget for late packs is always spent on busy machines, which is a tenth more bytes for little gain.

[The next page](the-last-milliseconds.md) goes on from here.

## In detail, at protocol version 9

### When a packer sends a pack again

**Who holds a pack** is the packer's choice (`internal/packer/route`), and does not bear on safety. Each packer prefers the acceptors in a random order of its own.
It puts last those that lagged within a second, the leader, and leavers. Nothing is sent again because it is old, so a full link makes no more bytes.

| When | The packer |
|---|---|
| a holder's connection breaks, or it loses its seat | sends that holder's packs to another |
| two hold a pack, and 25 ms later a majority does not | sends it to the other acceptors. Such copies are held to a tenth of the bytes listed, with 4 MiB in hand |
| it reaches too few acceptors, five copies would take over 60% of its link for more than a burst, its unanswered copies would take the link over 150 ms, two holders' connections have a queue of over 10 ms, or it has `one_copy` set | has one holder *forward* the pack to the others |
| none of its packs is listed for 150 ms | sends a *probe*, which an acceptor answers once it has had a barrier committed. While none answers, the whole log is stalled, and no pack is sent again |
| none is listed 150 ms after an answer | sends its packs to all that answered, and has each sponsor them. If that fails, it has one after another forward them, over a second apart |

## Why an acceptor fetches what it was not sent

A pack is sent to five acceptors of seven. The other two need it only if nothing else will keep it safe, so what they fetch depends on the archive.

| When | An acceptor fetches, from `KeepFrom` up | Because |
|---|---|---|
| there is no archive | every block, as it is committed | the acceptors are the only store |
| the archive has not taken a block within 30 s | that block | the archive may be away for long |
| a round has ended, and the archive has had a few seconds | the blocks of the earlier rounds | their holders may be leaving |
| another acceptor has fallen silent | the blocks up to then | its copies may be lost |
