# A thousand members at the peak

## The question for separate machines

A light node and its ten clients take about a quarter of a core while the log is busy, so a thousand need some 250 cores, and one machine cannot answer this:

**Do 1,000 hospitals, each with a light node and ten clients, append 120,000 entries a second with every answer right, through a replacement of two acceptors and the loss of a tenth of their nodes? If not, what gives way first, and at what rate?**

**Partly.** With one writing client each, all 7.6 million appends of a run at the peak were acknowledged and right. But the floor was not held, at the peak or at two thirds of it, and ten clients each did not work.

Four busy cores here could not carry even ten hospitals with ten clients each, so every figure is from separate machines.

## The runs

There are 70 machines in [seven sites](two-stores-on-machines.md#the-runs): nine seats and ten full replicas of eight cores, two stores, and 49 machines of eight cores with about twenty hospitals each. Fewer were not tried.
The archive is sealed. The n-th hospital is 1/n as busy as the first, from 16,000 appends a second down to 16. Each has a light node, a client for its writers, a second that checks all that it is owed, and a fresh read each second.
The rate climbs to its height in 8 to 36 s, but for A and B. The leader and one more acceptor are replaced, and later a hundred nodes are killed for about 5 s, while their loads go on.
A process could open 20,000 files, which could not be raised. The hosts took a sixth of the processors, and often half of an acceptor's. Each run was made once, and most on other hosts, so **no change's gain is measured by itself.**

| Run | Build | Rate | Answered | What happened |
|---|---|--:|--:|---|
| A | before | 120,000 | 0.4% | The log stopped in the first second, and stayed so |
| B | before | 12,000 | 29% | Waits of 300 ms, and the same stop after 12 s |
| C | the first four changes below | 120,000 | 32% | It held to about 95,000, and then a block took seconds on acceptors that were 40% idle |
| D | `afa5eee7` | 120,000 | 72% | It held the peak for 18 s, and fell to a quarter of that when the newcomers took over |
| E | `efc8d66a` | 120,000 | 96% | Two acceptors lost half of their cores. It carried about 85,000 throughout. The busiest hospital never caught up |
| F | `beddd6e8` | 120,000 | **all** | Median 660 ms, p99 19 s. Before the replacement, a second's median was about 280 ms. The worst window was 0.34. Both newcomers lost half of their cores |
| G | the same | 80,000 | **all** | Median 303 ms, p99 2.5 s, worst window 0.52 |
| H | the same, with 10,000 clients | 60,000 | all but 22 | Only 12 s, with no fault. Ten hospitals never connected. The p99 was 9.7 s, and rising |

F and G had nothing wrong or unchecked. The report still fails both, since the leavers were released only after the load had ended, 56 and 33 s after the request.

Two runs counted cases as wrong:

- **B: 78 entries on patients who seemed not to be the hospital's.** All were at four hospitals of the one machine where the lab had crashed in A, and left its nodes running with A's unsent orders and the same keys.
  The log had some 2,700 entries more than had been offered. So those hospitals had most likely written before their readers began. That is inferred, and no later run had such a case.
- **D: 150 surpluses.** A separate recount of the accounts found 110,559 cases exact and no shortfall. Each surplus lay beyond where a writer with unanswered appends had stopped reading.
  The judge now counts such a reader as short, which makes those cases unchecked, and still fails the run.

## What gave way, and what was changed

| Cause | How it showed | Change |
|---|---|---|
| The gap between packs came only from committed blocks, and went when those stopped | A: 10,000 packs at an acceptor in the first second, and one block in the next | Arrivals raise it too, and only blocks lower it, slowly. The bound is 4,000 packs a second, from 8,000 |
| Every timer was set for sixty. A late answer brought probes, pings, hedges and moves from a thousand | A, B: calls took most of five cores, and hardly a block was made | While a gap is asked for, a node's timers grow with it. A client hedges by its usual wait, and its reads share a call once two are waiting |
| The collector had room for half of the live heap, which is now connections and stacks | B: up to five collections a second; 39% of the processor once it had stopped | Room follows what is scanned. It took 11% in F |
| Half of the open files were kept from callers | A, B: refusals from 4,400 sockets on | A high limit keeps a quarter, and at least 6,144 |
| Every 50 ms the loop checked each waiting pack's signer, by a search of all members | C: that was nearly all of the loop's time once there was a backlog | Sweeps are spaced by the backlog, members' places are remembered, and a packer in a crowd backs off while its packs wait. The loop took 0.3 cores in F |
| Each node sent all 2,000 certificates to a new partner, which parsed them | D: 1.5 cores of the leader's | A certificate that is held is not parsed. In a crowd a light node sends a page at each exchange |
| After a hitch of a second, clients signed for themselves, and sent everything again | D: 1,900 pack streams at each acceptor | A client whose answers usually take over 120 ms waits longer for its only node |
| A pack that was overtaken for 400 ms expired, with its writers' later entries | E: 87 expiries at the busiest hospital in 28 s | The leader waits up to 2.4 s among very many packers. It had 4 in F |

On a log that is not crowded, only the collector's room, the files and the client behave differently. A client goes by its own waits, since nodes do not tell it the gap.
After F, a packer's backing off was made to end with its last pack's answer, and the quarter of the files was added. No run has those two.

The lower bound has a price on quick machines. In [the model](pack-gap.md), 1,000 origins now make 4,513 packs a second and wait 75 ms, with a p99 of 281, where that was 159.

**Wrong guesses.** That the feeds' sources would give way first: ten replicas took 2.3 cores each. That the acceptors only lacked processors: in C one goroutine was the limit. That a thousand members cost little at a low rate: B stopped at a tenth of the peak.

## Where the time goes, in run F

This is from the second before the request for the replacement to the end. Of 20,757 sampled appends, 17,975 were followed. The median is 850 ms, and the p99 19.4 s.
The limit is 26.9 ms for these hops and 16.4 for any protocol, [counted as before](where-the-time-goes.md#the-table), with a sync of 0.57. So the median is **32 times its limit**, and in G 12 times.

| An append, ms | Typical | Slowest 1% | Typical in G |
|---|--:|--:|--:|
| waiting to be packed | 158.7 | 16,527 | 109.3 |
| sent to holders | 151.8 | 660 | 47.9 |
| holders' sync | 76.4 | 166 | 16.7 |
| word to the leader | 95.8 | 106 | 51.1 |
| listing | 50.7 | 602 | 6.9 |
| sent to voters | 114.0 | 125 | 33.1 |
| votes' sync | 25.5 | 27 | 6.9 |
| certificate | 36.6 | 42 | 10.7 |
| proof | 46.3 | 49 | 26.9 |
| client's check | 19.6 | 1,984 | 12.3 |
| **all** | 775.4 | 20,288 | 321.9 |

| The slowest 1% lost most in | At the machine of | Which was | Share |
|---|---|---|--:|
| waiting to be packed | the busiest hospital | waiting for others | 56% |
| waiting to be packed | the busiest hospital | slower machine | 25% |
| client's check | other hospitals | waiting for others | 11% |
| waiting to be packed | other hospitals | waiting for others, or slower | 8% |

| The replacement, ms from the request | Machines | Half | 90% | Last | The last was |
|---|--:|--:|--:|--:|---|
| nodes know of the request | 19 | 195 | 1,396 | 1,708 | a seat, slower machine |
| seats are in the new round | 9 | 2,723 | 2,910 | 2,910 | a seat, more work |
| a machine's first hospital has a receipt from it | 49 | 2,878 | 3,020 | 3,817 | hospitals, slower machine |
| nodes have followed into it | 19 | 2,736 | 2,910 | 2,976 | a replica, slower machine |
| the leavers are released | 2 | 56,000 | | 56,000 | waiting for others to copy history |

| Machines, % | | Node | Load or bucket | Network | Stolen | Idle | Waits for a processor | For the disk | In; out, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| acceptor or spare | 9 | 38 | 0 | 14 | 17 | 30 | 34 | 11 | 101; 53 |
| archive, of four cores | 2 | 0 | 24 | 25 | 16 | 35 | 40 | 0 | 159; 176 |
| the busiest hospital, with 13 others | 1 | 24 | 10 | 2 | 4 | 60 | 19 | 6 | 4; 34 |
| about twenty hospitals | 48 | 30 | 10 | 0 | 15 | 45 | 36 | 12 | 4; 14 |
| replica | 10 | 28 | 0 | 17 | 12 | 43 | 22 | 9 | 170; 158 |

The seats' mean counts two that were leaving. A light node took 0.12 cores and 0.2 MB/s on average.

## What stands in the way

- **An acceptor has no slack.** At the peak its node takes 3.6 of eight cores, and its tunnels 1.5 more. A third of the node's part takes packs in, and a seventh answers calls, of which the records of access are two fifths.
  So every step waits for a processor, and a host that takes half of two acceptors slows the whole log.
- **The busiest hospitals are bound by their windows** once an answer takes a second. A node has 25 MiB, and a client that signs for itself 3.5. They are the tail.
- **A newcomer meets everyone at once.** A light node connects only when the round has changed, and also sends it all its records of access. It should connect during the newcomer's catching up, as a Go client may.
- **The release waited for acceptors to copy history**, for as long as the load lasted. Why the archive, 7 s behind at most, did not spare them that was not traced.
- **Each busy client costs the acceptors two calls a second**, which a light node passes on, and a connection to each. In H they refused connections, and spent a tenth of their time on handshakes. A light node should give its clients news, as a replica does.
- **Some light nodes' deliveries lag by 5 to 12 s** even before a fault. In D the worst were on one starved machine, and the rest were not traced.

## At ten thousand

`kestrel-lab scale --nodes N --rate R` runs many replicas on one machine, and [performance.md](../../docs/reference/performance.md) has the figures.

At 10,000 nodes these would break first. That is reasoned, not measured.

1. **The membership in memory.** Every node copies it for each block that admits anyone. Dead replicas stay in it, and in the plans, until they are revoked.
2. **Writers' connections.** If all 10,000 write, each acceptor has 10,000 pack streams.
3. **Depth.** Bodies would take 10 hops. Over long links that comes near 500 ms.

What the acceptors send to replicas would not change.
