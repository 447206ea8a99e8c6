# A nearly idle log, and the cost of waking threads

**Problem.** At 100 appends a second, the median wait was about 4 ms against etcd's 2.5. At 120,000 a second the nodes used over 80 CPU-seconds a million, against a target of 40.
Unless it says otherwise, each figure is measured on a quiet 32-core virtual machine (AMD EPYC), with `kestrel-lab swap --control --payload random`,
in runs of 4 to 6 s, alternately with what it is compared to.

## Where an idle append's time goes

A throwaway build stamped each step in every process. These are medians of the middle of three runs, in µs:

| Step | Before | After |
|---|--:|--:|
| from the client to the gateway's batch | 290 | 300 |
| until the leader orders it | 440 | 240 |
| until a majority has the proposal | 330 | 330 |
| … has checked it | 190 | 240 |
| … has written and synced it | 750 | 840 |
| until the gateway answers | 1,170 | 620 |
| until the client has the answer | 330 | 270 |
| … and has verified it | 370 | 450 |

**A hop costs about 270 µs, and most of it is waking a thread** on a core that has gone to sleep. A signature costs 60 to 90. So hops were the thing to remove.

| Option | Median wait, ms | |
|---|---|---|
| as it was | 4.2, 4.0, 4.4 | |
| order a small batch at once, and send the votes to its gateway too | 3.5, 3.2, 3.5 | **chosen**: `paxos/quiet.go` |
| also have the client verify the votes on several cores | 3.4, 3.3, 3.2, against 3.1, 3.4, 3.2 without | dropped: waking a core costs what a signature does |
| fill files with zeros in advance | seven bare writers' syncs took 0.40 ms, not 0.53 (Intel) | not built: reused files have that already |
| `O_DSYNC` in place of a second system call | the same | not built |
| write a block while its signature is checked | at most 0.1 ms less, by the stamps | not built: the disk would hold what no one has checked |

Ordering at once [collapsed before](data-path.md#when-to-order-a-batch), because second copies filled the leader's link. So it is only for batches of up to 16 KiB, and only while the
leader has a block to spare in its pace, which under load it never has. The price: a gateway that reaches the leader alone delays one block by 20 to 30 ms, and is then not trusted again
until a majority has that batch or the pool has forgotten it.

Five hops and eleven signatures in a row are left, against etcd's four and none. **The target is still missed.**

## CPU

| Option | CPU-seconds a million at 120,000/s | |
|---|---|---|
| as it was | 87, 90, 94 | |
| turn the core on the goroutine that read the message, and write frames of up to 64 KiB on the sender's | 83, 87, 84 | **chosen** |
| give the gateway the Merkle tree that checking the block built | 88, 85, 83, against 90, 88, 85 | **chosen** |
| gateways send batches only on a commit, so that they arrive together | 84, 80, 79, against 88, 85, 83 | dropped: the median wait went from 12 ms to 15 |
| `Have` every 2 ms, not 1 | 80, 77, against 79, 76 (Intel, 80,000/s) | dropped |

We expected the first to halve the cost of waking threads, and to shorten an idle hop. It did neither: the idle median did not move, and at the highest rate the CPU did not.

What is left is spread thinly: sleeping and waking 19%, sockets 12%, SHA-256 9%, signatures 8%, AES 7%, copying 6%, zeroing 2%. Only reasoned about, from that profile:

- A buffer beneath TLS would save a fifth of the reads, under 1% in all, and add a copy.
- Reusing frames would save about 3%. But the pool, the chain, the store and readers all keep parts of a frame, and a mistake in counting them would alter an entry.
- Each of seven nodes must decrypt, hash and write every byte. With the sockets that is over 25 CPU-seconds a million, before any message is handled. So 40 at this rate would take far fewer batches and blocks, and longer waits.

## Reading, and too much load

**A fresh read** is still a barrier and then a fetch. Sending the entries with the head would save two hops, about 0.6 ms by the table above, out of a gap of 2 or more. It would also
be a second way for entries to leave a node, with rights and limits of its own, and was not built.

**A reader that is behind** waited for the disk and the link in turn. The node now reads the next span while it sends the last, if the reader's hospital has a page to spare.
A million orders took 4.1, 3.8 and 3.7 s to read back before, and 2.6, 2.6 and 2.4 after, going by their median delivery.

**Offered 600,000 orders a second** by 60 clients for 5 s, the log took 320, 334 and 359 thousand, against 324, 338 and 355 flat out, and no node passed 758 MiB. Streams are held back by flow
control, and the Go client's `Send` then blocks, and fails retryably at its deadline. Refusing a stream's entries was only reasoned about: each refusal breaks its writer's sequence, so all
that follows is sent again, when the cluster can least afford it. A single `Append` has no such tail, and is refused as busy after waiting 1 s for room.

## All together

`d525dd6` against `6270260`, three runs each. The first run of the later one had a busy host.

| | Before | After |
|---|---|---|
| 100/s: p50, ms | 4.0, 4.4, 4.0 | 3.5, 3.2, 3.7 |
| … p99, ms | 5.7, 6.5, 6.0 | 5.2, 4.6, 5.7 |
| … a fresh read's p99, ms | 8.2, 8.6, 8.4 | 9.5, 7.3, 7.7 |
| 500/s: p50, ms | 6.5, 6.4, 6.5 | 7.2, 6.0, 6.4 |
| 20,000/s: CPU-seconds a million | 392, 390, 390 | 381, 347, 366 |
| 120,000/s: CPU-seconds a million | 93, 93, 91 | 88, 81, 85 |
| … p50, ms | 11.8, 12.4, 12.2 | 12.4, 11.6, 11.9 |
| Highest rate, thousands a second | 197, 249, 232 | 246, 262, 243 |
| … CPU-seconds a million | 71, 57, 61 | 60, 55, 58 |

The short cuts were not measured across sites, where they should save more.
