# How soon a leader is missed

**The problem.** A leader that fell silent stopped appends for about 350 ms on the virtual bed, of which 280 was the wait to stand. The aim was 300, with no election on machines that are merely busy.

Times are in ms. Gaps are the mean and the worst of `compare/line/virtual.sh EVENT`, with four seeds before and three after. *Noisy* is `-noise 40`.

| Longest gap | Before | After |
|---|--:|--:|
| crash | 136, 149 | 99, 107 |
| crash, noisy | 175, 190 | 111, 147 |
| silence | 348, 358 | 221, 238 |
| silence, noisy | 379, 403 | 275, 304 |
| `site`: the leader and two more fall silent | not run | 287, 316 |
| `site`, noisy | not run | 377, 382 |

The worst second's p99 was at most 776, in the noisy `site`.

## What each change gains

- **The last leader's hospital stands last.** The dead leader often held the first place, so all waited 30 more. A crash is known at once, so its row is this change alone: 37.
- **A limit that follows the leader.** A follower waits twice the longest silence that a leader has ended in the last 10 to 20 s, and 50 more: at least 150 under load, 200 when idle, and at most 350. That is the other 90 of a silence.

## Options

| Option | Result |
|---|---|
| a fixed 110 under load (the earlier trial `quick`) | a gap of 190. But real acceptors at 85% busy had stood still for 300, and each such pause would be an election |
| a limit with no cap | not built. It would keep a leader that loses packets, and one cut would slow the next election by seconds |
| a shorter limit when idle too | not built. TCP takes 200 to repeat a lone lost heartbeat |
| **the limit above** | 31 slower than `quick` on quiet machines, and more patient than before on uneven ones |

## What is left

A leader under load that was even for 10 s, and then stands still for over 160, is replaced. Before, that took 250. The election overlaps the pause, and a leader that wakes in time yields.
With two holders dead as well, packs must be copied again, which is the further 70 to 100 of `site`. Its three acceptors are of different hospitals, so the order of standing does not help there.

## Real processes

One run each of `kestrel-lab swap --rate 10000 --duration 8s`, on four cores. The peak has not been run.

| Flags | Longest gap | Longest wait | Floor back | Elections |
|---|--:|--:|--:|--:|
| `--fail-leader crash` | 70 | 208 | never lost | 1 |
| `--fail-leader silence --with-site --replicas 4` | 244 | 314 | 265 | 1 |

On the virtual bed, three noisy runs of 20 s with no fault had no election. Each of the twelve runs with a fault whose logs were kept had one.
