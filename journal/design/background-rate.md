# One background rate, and following the log unpaced

## The problem

A gauge probed for spare bandwidth, and everything that copied the log asked it for leave. It had been repaired six times.
It read delay as a full link, so a busy processor made it slow down the replicas, which then had more to catch up.
With sixteen hospitals on busy hosts, delivery at `0ec0944` took 18 s and the archive fell over 30 s behind. The yardstick delivered in 0.3 s.

## What replaced it

The operator gives the link's speed. History, snapshots, scrubs and old reads share what the live path leaves of it, up to a bound and above a floor.
The live end has fixed windows, and TCP paces it.

The two were later compared alone: `b15fb44` has five copies with the gauge, and `78b4727` removes it. These are alternate runs of 40 s with sixteen hospitals, on 26 machines.

| | Median wait | Worst second's p99 | Delivery's p99 |
|---|---|---|---|
| the gauge | 124, 105 | **9,306**, 375 | 7,700, 2,277 |
| the fixed rate | 132, 113 | 498, 340 | 3,899, 5,571 |

The gauge's medians were 8 ms better, and once it let the busiest hospital fall 9 s behind. Neither delivered in time before the changes below. So the fixed rate won on being simpler, and on that one run.
The machines and the caveats are those of [five-copies.md](five-copies.md). Delivery's p99 with sixty hospitals was 1.0 to 3.1 s in the short runs that finished.
The gatherer's tests, which had been loosened for the gauge, pass their first limits again.

The price is that history is copied at 48 MiB/s by default, whatever the link has to spare. A gap left at the peak takes nearly three times its length to fill.

## What else it took

Each of these was found by one run, and checked by the next.

**Outlines are streamed.** A replica asked for the next outlines after each answer, which made 10 to 20 steps a second, and each hop added to it.
On a busy log one request now leases a second of them. Replicas then took about 45 steps a second.

**Carrying falls with writing.** Excuses went. We first let a replica off if it wrote more than a threshold. The third hospital was under it, sent five copies
and carried a full share, and its waits reached 2 s. Now each replica's share of the rota falls with the bytes that the log shows it to have written.

**Blocks name the holders.** Estimators used to guess which acceptor had a pack. The leader knows, so it says. That is only a hint.
An independent check took the names away, as a lying leader could, and replicas stayed 2 s behind. A guess now has a smaller window.
Names that are *wrong* cost as much in one trial before that fix, and no test stages them.

**A replica that is behind goes on carrying.** Its mates' packs have a window of their own, or one late replica makes its whole cell late.
Once the archive has overtaken it, it skips to the end, and fills the gap in the background.

**At most two sources are passed by.** When machines are busy, someone always lags. Passing by all who did put their work on the rest.
Replicas still pass a source by a few hundred times in 30 s among the sixty, mostly those on the busiest hosts.

**A filtered follower reads only its own packs.** At a replica it read every body, so as to wait for the gatherer. Once it had fallen out of memory,
that came from the disk. Two hospitals' readers ended 30 s behind while their nodes gathered on time, and we believe that this was why.
An unfiltered reader that is behind has the same limit, and we have not measured it.

**A filtered follower also reads only its own packs in a gap.** After 10 s on a thin link its replica had skipped ahead, and the follower read the whole log from the archive and never caught up.
Now it was level 8 s after the link was mended.

## One package

`relay`, `gather` and `history` are now `replicate`, with one table of peers' health and one backoff. Its three parts keep their own messages and loops, so it is one room and not yet one mechanism.
An operator can set a replica to carry nothing. Outlines, evidence and charters are copied at the background rate too, and the backfill's rests are gone. The scrubs still have rates of their own.

## Small blocks were charged too much

A copied block cost at least 32 KiB of the background rate, which allowed 1,500 a second. A quiet log makes 240, and a release waits until its history has been copied.
So each of fifty replacements in a row took longer than the last, and `TestFiftyReplacementsEachErasingItsLeaver` ran out of its two minutes, in two runs of two.
With 12 KiB the test took 90 s on a busy 32-core machine. The least cost is now 10 KiB for the outline, and the bodies pay for themselves. A newcomer may then spend about a core on signatures, by our sums.

## The floor, and low priority

The background rate has a floor of 4 MiB/s, so copies are restored however busy the link is. Both ends apply it.
On Linux a busy replica also copies on threads of low priority, so that its hospital's appends come first, unless it is 300 ms behind.
