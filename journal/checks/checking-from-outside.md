# Checking from outside

## The problem

The simulator and the package tests were written by those who wrote the code, and share their blind spots. The promises
needed a check that knows only the documents and the public client, on real processes, under load and faults.
[docs/reference/promises.md](../../docs/reference/promises.md) is the list, and [docs/develop/chaos.md](../../docs/develop/chaos.md) the method.

## Choices

**Direct rules, and Porcupine second.** Receipts carry positions, so there is no order to search for: sorting the record
gives the one candidate log, and each promise is a pass over it. Porcupine's memory grows with the square of a history
(reasoned, not measured), so it gets an even sample with the positions renumbered. Windows of consecutive operations were
the other option, but miss an append that is overtaken across a window's edge. Each hand-made history that breaks
real-time order or freshness must be caught by both.

**A range is one line.** A reader adds up a hash of each entry with its position, and the checker compares that with a
prefix sum. So reading the whole log back from ten nodes adds ten lines, and not two million.

**The budget counts places.** From outside one cannot tell which group is in office half way through a replacement, so a
leaver and its newcomer count as one. That demands a little less progress than is promised, and never more. Asking the
cluster for its groups would have been sharper, but would let the system say when it is to be excused.

**Limits were fixed before the first run**: 45 s for progress and 90 s for health, from the longest timer in the protocol
and a shared machine. They find stalls, not slowness, so each result also gives the longest wait.

**Load comes in rushes.** A node's cost follows blocks, not entries, and 1,000 evenly spaced appends a second fill two
cores. So clients rest for about 120 ms between bursts, and for 6 ms around each fault. A run then takes about three cores.

## A wrong guess

A reader pinned to every node looked like pure gain. But a read wakes a spare, which then follows the log, so newcomers
had no history to copy, and the planted bug `early-release` went unnoticed. Newcomers are now emptied first, half the time.
All twelve planted bugs are caught.

## What it found

No run of unplanted code gave a wrong answer: nothing was lost, repeated, reordered or stale, and no audit named anyone.
Every violation was a stall or a crash. All runs were on one 32-core virtual machine, shared with other work.

| | Seeds | What the record showed | Why other tests missed it (a guess, from outside) | State |
|---|---|---|---|---|
| 1 | 2, 6, 8, 10, 15, 26, 1004 | After a vouch the log went on, but the round that reseats the others lacked the same quorum, so the cluster never got healthy | they stopped once the log went on | fixed in 222537e |
| 2 | 16, 17 | A node that opened its data folder on a full disk exited | it takes two faults at once | fixed in 222537e |
| 3 | 21, 27; later 15, 16, 26 | A leader that could send but not hear stopped the log for good | it takes a one-way cut that is not healed | fixed in 20a3089 |
| 4 | 68 | Three acceptors, one mute and the leader on a 680 KB/s link: receipts slowed, and then there were none for 36 s | it takes more load than the link carries | open at 68ba12e; fixed in f390f89 |

| Commit | Seeds of 60 s | Failed | Acknowledged | Faults |
|---|---|---|---|---|
| 8b69d52 | 1 to 30 | 10 (1, 2 and 3 above) | 4,756,154 | 686 |
| 20072ec, without `one-way` and `full-disk` | 1001 to 1014 | 1 (1) | 2,204,538 | 379 |
| 33b6242, stopped when 3 was fixed | 1 to 28 | 3 (3) | 3,495,278 | 693 |
| 68ba12e | 1 to 100 | 4: seeds 68, 87, 88 and 89 | 14,093,799 | 2,661 |

Seeds 87 to 89 were not healthy within 90 s. They failed in the same second, with leaders changing all the while, when
another experiment had taken the machine's load average to about 2,400. That is the likely cause, but they count as
failures. They later passed on another commit and a quiet machine, which does not prove that cause. The median of each run's longest stall was 1.3 s, and the longest that passed was 43 s.

The last row also holds 20,095,706 attempts, 2,544,382 resends with receipts, 111,764 fresh reads, 3,131 spells of demanded
progress or standstill, and 12 times that it vouched. Its faults, by kind:

| | | | | | |
|---|---|---|---|---|---|
| kill 165 | stop 63 | pause 167 | power 180 | blackout 168 | clock 64 |
| empty-disk 166 | old-disk 175 | bit-flips 55 | cut-files 45 | slow-disk 73 | full-disk 68 |
| partition 205 | one-way 113 | partial 145 | delay 62 | loss 76 | thin-link 62 |
| reset 58 | lost-replies 93 | garbage 29 | archive 50 | replace 322 | cancel 57 |

## Later runs

On eight-core virtual machines, two runs at a time on each, with seeds of 60 s not used before. [The bugs](bugs-found-by-chaos.md) have the failures.

| Commit | Seeds | Failed |
|---|---|---|
| e8837ce | 1001 to 1100 | 1087, through the run's own fault |
| 62eddc7 | 2001 to 2100; and 68, 87 to 89 and 1087 again | none |
| b265857 | 3001 to 3100 | 3055: an operator's call hung |
| 69040c2 | 4001 to 4100 | none |

The last row holds 15,853,354 acknowledged appends, 3,287,808 resends, 132,466 fresh reads, 13 vouchings and a longest stall of 5.9 s, under 2,915 faults:

| | | | | | |
|---|---|---|---|---|---|
| kill 184 | stop 66 | pause 175 | power 166 | blackout 164 | clock 78 |
| empty-disk 199 | old-disk 233 | bit-flips 56 | cut-files 45 | slow-disk 73 | full-disk 75 |
| partition 236 | one-way 141 | partial 174 | delay 75 | loss 68 | thin-link 55 |
| reset 66 | lost-replies 112 | garbage 38 | archive 53 | replace 321 | cancel 62 |

The simulator passed 35,000 seeds on that commit, and attributed all 11,068 forks of 15,000 histories with liars.

**With a node to each of nine machines, and real losses of power**, `kestrel-lab check --read-back` found no violation in the history of `kestrel bench`:

| Commit | Load | Faults | Appends |
|---|---|---|---|
| b9a1375 | 10,000/s for 62 s, across seven sites | power lost on one, on two, and twice on all; a partition and a one-way cut; two replaced | 620,000 |
| b265857 | 120,000/s for 32 s | power lost on one, and then on four acceptors; a partition; two replaced | 3,840,000 |

**CI runs few clusters at once under the race detector.** With two dozen, on a machine that was also busy otherwise, nearly all timed out, one in connecting to
loopback. One or two at a time on eight cores, all 21 passed, twice. Their limits and workloads are unchanged.

## A round at bd17c0f

An independent check brought the list of promises up to date and ran all of this once, on eight-core virtual machines. No rule was broken.

| What | Command | Result |
|---|---|---|
| seeds 5001 to 5100 | `kestrel-lab chaos --seed N --seeds 4 --parallel 2 --duration 60s` | 14,962,600 acknowledged, 2,937,000 resends, 114,182 fresh reads, 2,732 faults of 25 kinds, 13 vouchings. Longest stall 5.7 s, and longest healing 10.1 s |
| the 14 stories | `kestrel-lab chaos --story NAME --seed 400000` | all passed |
| the 11 attacks | `kestrel-lab fork --attack NAME --keep DIR`, then `kestrel audit` and `kestrel verify` | exactly the liars were named, and each proof verified |
| the simulator | `TestExplore`, seeds 400000 to 429999 | all passed |
| … with liars | `TestForks`, seeds 400000 to 414999 | all 10,932 forks were attributed |

**At the peak.** Nine machines had a node each, and a tenth ran `kestrel bench --rate 120000 --duration 35s --timeout 60s --history FILE`.
The leader lost power at 5 s. Two others were cut off from 11 to 14 s. The leader and one other were replaced from 17 s. Four machines lost power
at 22 s, and two nodes heard nothing from 29 to 32 s. After the load all nine lost power, and then `kestrel-lab check --read-back` judged the history.

| Payload | Acknowledged and read back | Violations | Longest gap | Longest wait | Leavers released after | Healthy after the last power cut |
|---|---|---|---|---|---|---|
| `orders` | all 4,200,000 | none | 2.7 s | 6.0 s | 70 s | 109 s |
| `random` | all 4,200,000 | none | 3.3 s | 31.8 s | 64 s | 76 s |

Porcupine's search ran out of its 20 s on both, so real-time order and freshness rest on the direct rules there. These were right, but slow:

- **Cutting off two of seven stopped every receipt for 2 to 4 s** with `random`, though the leader was not one of them. With `orders` it cost under a second.
  The cut ended too soon to show whether the log would go on, so a third run held two such cuts for 12 and 15 s. It went on after 2 s and 4 s.
  In two of the three stalls the leader stepped down after 3 s and opened a new round. Some of those who were left were lagging, which is the likely cause, but that was not established.
  The third run's own reader found all 4,200,000 right; `kestrel-lab check` was stopped for lack of time.
- **Copying history is slower than the peak writes it.** A newcomer took about a minute over 18 s of log, mostly with no appends going on.
  The 109 s, with the read-back running beside it, is more than the 90 s that a chaos run allows its far shorter log.
- With `random`, the cluster acknowledged only about 60,000 a second from 22 s to the end of the load.

**What failed on the way**, before that commit:

| Commit | Run | Failure | Cause |
|---|---|---|---|
| 142cfaf | seeds 7001 to 7006 | 7003 to 7006 could not start nodes | the program was deleted and rebuilt under them. Seeds 7007 to 7022 passed at 5d74199 |
| 7b90dc2 | a trial at the peak | five nodes stayed down after losing power | the set-up had copied their keys and configuration without a sync. With those put back the log went on, and held all 2,488,999 acknowledged appends |
| 7b90dc2 | the same trial | 285 violations of `errors` | `kestrel bench` recorded the fresh reads that it had itself cancelled as `other`. Fixed in bd17c0f |

## Runs with many replicas

With one replica, no fault run had replicas feed each other. More in every run would have drawn faults away from the acceptors, and more copies can hide a loss. So
[relay runs](../../docs/develop/chaos.md#a-run) are runs of their own, and the others are unchanged. On eight cores of a shared machine, 16 seeds with the earlier relay and 33 runs with a tree for each stripe
broke no promise. The longest that a replica kept its ward waiting, after the log had gone on, was 10.9 s with the first and 12.7 s with the second; in most runs it was under 4 s. Those two waits were not traced.
A wait of 12 s came in both of two later runs of `--relay --seed 106 --duration 45s`, with 22 nodes on four cores. Each time the replica had itself been cut off for 22 s, and the wait began as that ended.
In the one whose logs were read, it reached the round certified early in the cut after about 4.5 s, and served 8 s later. That suggests catching up on busy cores rather than one timer, but is not shown.

## After the detours and the new relay, at 8f5d49a

An independent check brought the list of promises up to date and ran all of this once, on four-core virtual machines. No rule was broken.

| What | Command | Result |
|---|---|---|
| seeds 8201 to 8300 | `kestrel-lab chaos --seed N --duration 60s` | 15,605,774 acknowledged, 3,142,738 resends, 124,690 fresh reads, 2,935 faults of 25 kinds, 12 vouchings. Longest stall 5.3 s, and longest healing 4.8 s |
| seeds 8301 to 8320 | the same, with `--relay` | 3,830,758 acknowledged, 509 faults. Longest stall 3.3 s, and a ward's longest wait 6.8 s. Porcupine gave no verdict on one |
| the 14 stories | `kestrel-lab chaos --story NAME --seed 600000` | all passed |
| the 11 attacks | `kestrel-lab fork --attack NAME --keep DIR`, then `kestrel audit` and `kestrel verify` | exactly the liars were named, and each proof verified |
| the simulator | `TestExplore`, seeds 600000 to 629999 | all passed |
| … with liars | `TestForks`, seeds 600000 to 614999 | all 10,436 forks were attributed |

**At the peak.** Nine machines had a node each, and one of eight cores ran `kestrel bench --rate 120000 --duration 40s --timeout 90s --history FILE`. Each run replaced the leader and one other.
Afterwards all nine lost power, the leavers' disks were erased, and `kestrel-lab check --read-back` judged the history. It found all 4,800,000 appends of each run, and no violation.
The nodes' counters showed detours in use: busy gateways sent less than six copies, and idle nodes passed batches on.

| Payload | Before the replacement | During it | After it | Longest gap, and wait | Switched, and released | Healthy after the last power cut |
|---|---|---|---|---|---|---|
| `random` | the leader lost power; three pairs were cut off in turn, one with the leader; the leader was paused | a newcomer lost power | a busy gateway lost power, and another was paused | 1.9 s, 3.0 s | 3.2 s, 4.2 s | 56 s |
| `orders` | the leader and another were cut off; one lost power; the leader was paused | an acceptor and a newcomer lost power | two heard nothing; all nine lost power | 2.2 s, 3.2 s | 0.2 s, 4.3 s | 15 s |
| `random` | three pairs were cut off in turn | a newcomer was paused, and a gateway that took 17,000/s lost power | | 2.0 s, 4.1 s | 3.8 s, 4.4 s | 33 s |

Porcupine gave a verdict only on `orders`, so in the others real-time order and freshness rest on the direct rules. These were right, but slow:

- **A node that was cut off for 2.5 s took up to 6 s more to catch up.** The cuts came 1.5 s apart, so by the third pair only three acceptors were level, and receipts stopped until a fourth was.
  That is the gap of the last run, by each node's committed height, and probably of the first. Why catching up took so long was not traced. With `orders` the gap is the loss of all nine.
- **The live reader fell 12 to 26 s behind.** It shares a machine with the load and the recording of the history. The cause was not traced.
- **Release does not wait for the newcomers**, if four who stay hold everything. It came within a second of the fourth in the two runs that sampled this. Newcomers went on copying for 37 s or more, and the cluster was not healthy until then.

The same had passed at 0ab0e7e, with seeds from 8001 and 500000 and three runs at the peak. In one of those the busiest gateway, at 35,000/s, and a newcomer lost power during the replacement,
with no earlier fault: the longest gap was 26 ms. But `TestFiftyReplacements` ran out of time on that commit, because releases had become slower. That was fixed, and so the check was repeated.

## After the new data path, at ac002e4

An independent check wrote its own recorder and judge from the documents and the public client. They are not in the repository. It ran `kestrel dev up` clusters of 3 to 7 acceptors and up to
6 replicas: with no limit on history, with an archive folder and 1 to 16 MiB of retention, and with discarding. That was on one 32-core machine, shared with other work, with most disks in memory.
Five hospitals appended about 2,000 to 13,000 entries a second, resent, raced on conditions, looked up, read fresh and followed. At the end the log was read from every acceptor and replica, and from the archive.

The faults aimed at packs that only a majority holds. One paused or cut off a minority, and then erased all but one of the rest. Others erased leavers as they were released, with a minority of the new group;
killed every node during a replacement; brought back old disks; flipped bits; seated released members again; and took the archive away.

| Commits | Runs | Acknowledged | Resends answered | Fresh reads, lookups | Kills | Empty, old disks | Members replaced | Archive outages | Runs that failed |
|---|---|---|---|---|---|---|---|---|---|
| c23517a to 17db035 | 38 | 14,316,572 | 691,217 | 32,246, 173,362 | 1,932 | 516, 140 | 355 | 89 | 10 |
| 3824731 and ac002e4, on new seeds | 8 | 3,404,882 | 126,477 | 6,923, 42,401 | 461 | 139, 29 | 80 | 24 | 0 |

**No run had a wrong answer or lost an acknowledged entry.** The ten failures were these:

| Runs | What happened | Cause |
|---|---|---|
| 5 | After the archive came back, the cluster stayed unhealthy for as long as the load ran | A node cleared its report of a failed upload only by its next success, and a leader, or an acceptor among enough replicas, gets no such work. Fixed in a0e3a8c |
| 3 | A running client never used a released founder that was seated again. With all three swapped out and back, its appends stopped for good | The client had forgotten the founder, and could not learn of it again. Fixed in fe37974 |
| 2 | With discarding, a writer did not finish | The check's own mistake: it resent for ever after `REASON_UNTRACEABLE`. Its pipelining writers now ask `LastSequence`, as [the API](../../docs/use/api.md#writers) says |

The judge caught each of 11 corruptions of a sound record. It also failed a further run that restored two of three disks on purpose, which lost bodies.

It did not try a loss of power, a full disk, a bucket, a gateway-only node, self-healing, a recovery, or the peak rate.

**A second independent check repeated this at c28d76a, on seeds 200 to 202: 747,071 appends were acknowledged, no wrong answer was found, and two of the three runs failed on progress** (the one with an archive passed).
With discarding, one resend of a committed entry got neither a receipt nor `REASON_UNTRACEABLE` in 107 s, from clients that each gave up after 1 to 5 s; the cause was not established.
With no limit on history, one of five acceptors restarted as two others were erased, and the log stopped until `kestrel vouch` was run by hand, as the status advised; the judge also
reported 16,031 entries missing there, but all were acknowledged after its last read began, so they are unchecked.
That stop is what [the rule for restarts](../../docs/design/protocol.md#restarts-and-old-disks) asks for: two firm answers and one recalled are no quorum of five.

A third check, at a86e3cf, ran seeds 300 (with an archive) and 301: 605,841 appends, and no violation. It does not explain seed 200.

## After five copies

A new independent check built its own recorder, with hospitals' nodes, cut links and power cuts, at up to 10,000 appends a second. It catches ten of ten tamperings.
It checked 16 of [the promises](../../docs/reference/promises.md), and none of those about liars, keys, retention or the archive's faults. **No run had a wrong answer.**

| Commits | Runs | Failed | What happened |
|---|--:|--:|---|
| `a034c35` to `6f0801d` | 15 | 2 | With links cut and the machine starved, some writers waited 50 s. [Four causes were fixed](../design/cut-links.md) |
| `fc102cd` | 9 | 1 | A client that dialled during a power cut was told, for good, that its node was no member. It had believed old lists. Fixed |
| `22ca74b` | 9 | 1 | With links cut, a client that signs for itself and is tied to one acceptor got no receipt for 45 s. **This is open** |

Four more runs at `fc102cd` recorded nothing: another test held their ports.

## After the renaming and six lanes

A third recorder and checker, again independent, ran real processes at about 3,000 appends a second, with replicas and an archive.
Its faults were kills, pauses, cuts, old and empty disks, replacements, growing and shrinking, and lost quorums. **No run had a wrong answer or a loss.**

| Commit | Runs | Failed | Appends | Faults | What happened |
|---|--:|--:|--:|--:|---|
| `a155454`, and work in progress | 12 | 5 | 5.4 million | 482 | At load averages of 150 to 490, old resends went unanswered for over a minute, and one slow disk kept the status unhealthy and unexplained |
| `bf7598c` | 6 | 2 | 2.5 million | 418 | A call at a stopping node got `499 canceled`. And one of the checker's 18 corruptions made a record that was still legal |
| `f9a553c` | 6 | 0 | 2.5 million | 341 | All 18 corruptions were caught |

The status now names the slow acceptor, and a stopping node invites a retry.
A resend's search reads one block for each of the writer's later runs, often from the archive. We think that it was only starved, and have not shown that.
At `bf7598c` the longest took 16 s. Its error used to speak of a quorum, and now says that the search is not over.

It did not cover liars, real power loss, wrong clocks, damaged or full disks, recovery, upgrades, S3, HL7, Python or the peak.
