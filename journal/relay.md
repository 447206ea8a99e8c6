# Striped parents, not one tree

**The problem.** Replicas polled acceptors, and the leader pulsed every member. Sixty hospitals at 120 MB/s is 7.2 GB/s,
so replicas must feed each other. One connection between machines was measured at 67 to 230 MB/s, which may be less
than the log.

**Two ways, both built.** In *one tree* a replica takes everything from one parent. With *stripes* it has three: one
names each span, and each sends a third of the blocks. The commit "Relay the log from replica to replica, in two ways"
has both, and the benchmark. It ran 3 acceptors and 15 replicas at 4,000 appends a second for 8 s, and harmed the first
replica half way. Readers sat at six replicas of the second tier. *Thin* caps each link to a replica at 3 MiB/s, about 70%
of the log. One run each, on one 32-core virtual machine that was shared with other work (load average 108 to 120).

| Delivery, median / p99 / longest, ms | One tree | Stripes |
|---|---|---|
| sound | 43 / 154 / 224 | 35 / 138 / 206 |
| parent killed | 35 / 901 / 1,065 | 39 / 473 / 653 |
| parent paused | 53 / 1,065 / 1,247 | 39 / 438 / 603 |
| thin links | 3,408 / 5,931 / 6,068, and growing | 197 / 330 / 397 |
| thin links, parent killed | 3,211 / 6,193 / 6,336, and growing | 291 / 1,393 / 1,603 |

Stripes won, and the tree was removed. Part of the margin is not the striping itself: a replica with other parents can
compare them, and so need not wait for a timeout. For the same reason a tree cannot notice a parent that says, falsely,
that nothing is new. Stripes cost a second round trip at each hop for large spans, and a failure touches three times as
many children.

**Wrong guesses.** The first striped version lost to the tree when sound (p99 187 ms against 101), and over thin links it
never finished. Its pace swung between 20 and 80 ms, so stripes waited for parents on the slow beat. And it sent a stripe as one
frame, so that a slow answer looked like none: replicas went from parent to parent for good. Patience that followed
the last answer's time did not cure that. Sending 64 KiB at a time, and timing progress instead of answers, did.

**Reasoned about, not built.**

- *A tree for each stripe*, in which every node sends the log only once. A node would pass on blocks that it cannot yet
  show to be committed, and check them apart from its core. Passing on only what the core has committed needs no second verifier.
- *Each parent sends its stripe with a certificate of its own.* That saves the second round trip. But three parents are
  at three heights, so each tier would commit three times as often as the one above, at four signatures a time.
- *Parents by negotiation.* It adapts to measured links, but needs a protocol, and can make cycles. The roster is already agreed.
- *A replica's own gateway*, sending batches to all seven acceptors. Its receipts would wait for the relay, it would
  send each entry seven times, and 60 gateways would make nine times as many batches. Passing the stream to one acceptor
  costs one hop, and a gateway-only node comes with it.

**Not the relay.** Two other costs were counted from their timers, and not measured apart. The ring of fork beacons came to
80 frames a second at each of 1,000 nodes, and the store's timers to about 30 syncs a second at each replica. Replicas
now beacon to one parent, and sync about once a second while the log is light.
