# What idle clients cost

## The problem

[2,000 Go clients filled four cores](places-and-memory.md), which they shared with eight nodes. Each asked two questions a second.
When a call was late, it surveyed every node on new connections, or opened a pack stream to every acceptor.

## What was tried

**None of this is in the product.** It is whole in `526d3911`. It was taken out because it missed its goal, delays the news of a fork, and had had no fault runs or independent check.

- **A lull of 5 s** in each routine question. On a busy log a client never has nothing to confirm, since each answer brings a new head. So the lull begins when only that head waits.
  It is still kept. Any other commit, or a node's failure, ends the lull at the next tick. A lull does not make a commit overdue, which would cause fresh reads.
- **A second node is asked before a survey**, and surveys are from 2 to 16 s apart.
- **The timeout on a silent node no longer shrinks between orders.** Idle ticks used to undo its growth within a second. They now count only after a minute.
- **A client that leaves a slow node gets its fresh head first**, and only then connects to the acceptors. At a first silence it still does both at once.
- **The limits on a dial and a handshake grow from 5 to 10 s**, for each address. A node allows a handshake no more.

The cost: an idle client hears of a fork or a revocation up to five times later.

## Measured

Seven acceptors, a replica and the clients shared four cores with other work, which took up to two of them or more. Each client sent an order every 10 s.
One run each, so the waits say little. No change was measured by itself.

| 400 clients, before → after | Cores, clients | Cores, nodes | Median, ms | Worst, ms |
|---|---|---|---|---|
| node up | 0.88 → 0.47 | 1.26 → 0.97 | 10 → 8 | 660 → 118 |
| first 10 s after it is killed | 1.86 → 1.55 | 1.79 → 1.65 | 434 → 534 | 7,350 → 6,646 |
| next 10 s | 1.00 → 0.80 | 1.10 → 0.93 | 16 → 8 | 65 → 53 |
| first 10 s after it is back | 1.04 → 0.97 | 1.40 → 1.38 | 32 → 11 | 290 → 55 |

With the node up, one process of 500 clients spent 21% of its time in the scheduler, 13% confirming, 9% on handshakes and 6% on the members.

## What failed

**Full cores still do not recover.** With 1,000 clients the worst wait was 57 s before and 53 s after. With 2,000 it was 101 s after, and the median about 10 s.
By the code, a client's start takes about ten handshakes, and its node's death seven more, and then seven heartbeats a second.
Untried: keeping a survey's connections, one dial at a time on a link, and slower timers in a client that waits.
[A later design](quiet-clients.md) cured it.
