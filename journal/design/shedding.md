# A slow replica sheds its forwarding

## The problem

On seventy machines the longest delivery was 3.5 s, and the same for a whole site at once. The logs showed why. Two members of one root group had lost one to two cores to their hosts.
Every node had to find that out by waiting, and again every 4 s. In the groups below, the sound members that waited for those two were blamed as well,
and took the two places for forwarders that are passed by. Replicas backed off from each other 948 times in 100 s.

## A fixed threshold loses

The median of each second's lateness of a timer was 12, 11 and 7 ms at the three machines that held others up. At many that held no one up it was 7 to 9.
In the next run, on busier hosts, it was 7 or more at over half of the hospitals. So no fixed figure picks out the slow ones, and if all shed the log would fall on the acceptors.
A replica therefore compares itself with its group's median. The rule has no feedback and learns nothing: 1 ms more than twice the median, and then 15 s.

## What was built

Mates tell each other twice a second how late their timers run and how far they have got, on a busy log only. One that is far worse asks to shed.
Every node leaves the two worst of eight out of the rota, and so do those two. They take their own stripes from the stand-ins, so nothing is sent twice.
A node that asks to shed also refuses its children in the relay, which go to their standbys. So does a hospital whose own copies take over a quarter of its link.

In the package's world: 24 replicas, the peak, links of 300 MB/s, random pauses, 20 s, one run each. The slow ones are in the root group.
Each cell has the median and the worst of each second's longest wait for a body at the others, in ms, and how many times the acceptors sent the log.

| Slow replicas | Passing by only | With shedding |
|---|--:|--:|
| none | 70, 90, 1.00 | 74, 92, 1.00 |
| one can send 90 MB/s | 194, 598, 1.11 | 75, 341, 1.00 |
| two | 337, 629, 1.26 | 75, 359, 1.00 |
| three | 837, 1,448, 1.41 | 301, 582, 1.26 |
| all can send 170 MB/s | 99, 116, 1.00 | 93, 110, 1.00 |

The worst second with one or two is the first, before they have shed.
On seventy machines, on hosts so busy that the earlier program fell 20 to 60 s behind, most hospitals' readers lagged by 0.4 to 0.8 s at worst.
The longest delivery was 5.1 s, at a hospital that was itself starved. That run had the first form of the rule.

## What went wrong

- **When all became slow at once, some shed**, since they saw their own delay before their mates' reports. The rest could not carry it, and waits rose to 2.9 s.
  A replica now takes its work back when its mates are as slow as it was, or are a second late.
- **"Behind" was first 400 ms behind the median mate.** After a general stall queues drain unevenly, so some shed, and the group caught up too slowly: `TestLatenessMakesNoMoreBytes` failed 19 times in 60.
  Adding twice the mate's own lag left 4 in 120. Requiring four reports running left none in 160.
- **One threshold both began and ended shedding.** There were 99 sheds in 100 s on seventy machines, and up to three in 10 s at one real node. The second threshold is now lower.
- **The busiest hospital stood in for two mates that had shed.** The rota spared it, but the order of stand-ins did not. In a later run it sent 272 MB/s of its 300, and its appends waited 5 s.
  A heavy writer now takes the first of the two places. A replica that asks to shed sends on every asker that has a choice, and sends no live body while its link has a queue.
- **Each refused probe of a shedding parent was logged**, 1,398 times in that run.

## Left

A third slow member of eight is still found by waiting. The six that remain send a third more, up to 1.5 times the log, so none sheds if links like its own could not carry that.
Until the switch to protocol 7 none sheds, since the earlier program hangs up on the new frame.

## In detail, at protocol version 9

### Groups, the rota and shedding

In each group a pack has one *forwarder*, which takes it from above and gives it to the others. The pack's header decides who that is, and who stands in for the forwarder.
So a replica takes the log in once, less its own packs, and sends it on about once.

The acceptors feed as many groups as it takes for all the others to be their children, up to three. Each such group costs the acceptors one copy of the log, and spares the groups below a hop.
For replicas of one site, that makes:

| Replicas | Groups that the acceptors feed | Hops to the furthest replica |
|--:|--:|--:|
| up to 15 | 1 | 2 |
| 16 to 31 | 1 | 3 |
| 32 to 55 | 2 | 3 |
| 56 to 79 | 3 | 3 |
| 1,000 | 3 | 7 |

A hospital that writes much already fills its uplink with five copies of its own packs. So each group has a *rota*, which gives such a member less to forward.
Every member works the rota out from the log. An operator can also excuse a replica with [`forward_none`](../../docs/operate/deployment.md#links).

At the top, a block names the acceptors that hold each pack, as far as its leader knew. Of those, a forwarder asks the one that owes it least, and the leader last.
An acceptor whose link has a queue sends the asker to another.

### A slow replica sheds

On a busy log, mates tell each other how late their timers run and how far they have got.
A replica that is far worse than its group's median says that it *sheds*. So does one that writes far more than the rest, if its copies take over a quarter of its link.
Every node then leaves it out of the rota, and it refuses its children in the relay. It still takes the whole log, and serves its own hospital.

At most a quarter of a group sheds, heavy writers first. A slow replica sheds only while the others' links can carry the rest. When all are slow, none does.
A replica takes its work back 15 s after it was last slow, or sooner if its mates are no better off. It logs both changes.

## In detail

A replica that is far slower than its group's median, or writes far more, *sheds*: it forwards nothing and refuses its children, but still takes the whole log and serves its hospital.
At most a quarter of a group sheds, and none if all are slow. It takes its work back 15 s after it was last slow, and logs both changes.
