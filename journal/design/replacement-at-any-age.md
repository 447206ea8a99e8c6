# A replacement at any age

**Partly superseded** by [two stores](two-stores.md): headers pass with the same custody as entries, and are not sealed apart.

## The problem

Every benchmark had used a young log. `kestrel-lab age --blocks` made old ones, and showed two gates that grew with the log.

- A release needed every header from block 1, unless the archive was whole. One `lost=`, or an outage, ended that. Headers were copied at a fixed 1,500 a second.
- `Healthy.` needed the newcomer's whole retention, even after a mere restart. With the shipped 4 TB that is 22 hours, and machines are swapped several times a day.

No node ever dropped a header either: up to 2.8 TB a year beyond its retention.

## The decision

From protocol version 7 a member owes the lineage, headers from `EvidenceFrom` and blocks from `KeepFrom`. Only the log raises those, so what a newcomer owes does not depend on how the archive is today.
Restocking is a note while the archive is sound and the retention has a limit.

Each figure is one run on four cores, over loopback, with a folder archive. Two replacements of two acceptors are made in a row; "release" is the second's, and "healthy" counts from the first. The script cannot show health in under about 5 s.

| Seconds | Release before: 30,000; 300,000 blocks | Release now | Healthy now |
|---|--:|--:|--:|
| sound archive | 1.0; 1.8 | 0.8; 0.7 | 5.9; 5.6 |
| the same at 3,000,000 | | 0.8 | 5.9 |
| one segment written off | 22; 238 | 1.0; 1.0 | 6.4; 6.4 |
| archive away, waived after 2 s | 19; 228 | 4.7; 4.9 | |
| no archive, `discard` | 22; 238 | 2.5; **42** | 3.8; **44** |
| no limit on retention, at 5,000 and 50,000 | | 1.1; 1.1 | 6.3; **21** (before: 6; 26) |

Each row shows one change. `EvidenceFrom` gains the third and fourth, and removing the sleep the fifth.
The note gains this: with 55 and 550 MB to restock at 4 MiB/s, health took 10 and 150 s after a replacement, and 2 and 17 s after a restart. All four now take 2 to 3 s, which is that script's floor.
With 300,000 blocks, a 4 TB retention and a gap, all seven acceptors were replaced in turn. Releases took 0.9 to 2.1 s, and health 2.3 to 3.5 s.

**Two cases still grow.** With no archive nothing can be sealed, and a newcomer verifies a signature for each block. Four newcomers on four cores managed 7,000 a second each.
Skipping the check when two hospitals send the same bytes was considered, and not built: two liars could then leave newcomers with evidence that convicts nobody.
A node with no limit copies every entry, as its operator has asked.

A profile later showed that the signatures were nearly all of a newcomer's work, and that fetching and writing were under a twentieth. So neither a pipeline nor more verifiers would help on shared cores.
Batch verification was rejected: it accepts signatures that a verifier of proofs refuses, so a leader could again leave evidence that convicts nobody.
A table of the leader's multiples solves the same equation as the standard library. It takes 31 µs a header in place of 78, with the making of the table.
With four newcomers on three cores, the release at 300,000 blocks took 25.5 s in place of 63.5, in one run each, the slower with a profiler on for 12 s. It still grows with the log.
That is `73c67819`. It was taken out again: it is our own arithmetic for signatures, no independent check has reviewed it, and it still misses the 10 s.

## What used old headers

| Who | Now |
|---|---|
| reads, receipts, `read --since` | descend by peers, the archive's segments, and then its tiles |
| a client's kept commits | `Head` fetches the descent. In the first aged log every old read ended with "two hospitals have not yet confirmed", and a client with an old fork would have been told nothing |
| gossip, and reported commits | compared in the background, two a second at most. Without that, a node that came back on an old branch served nothing and raised no alarm |
| a node that has skipped ahead | saves the link in `linked`. The first plan missed this: the hole used to close, and now each restart would have needed the archive |
| recovery | took a folder with no header of block 1 for one that might hide a fork, and would have copied all of it aside |
| the disk's scrub | walked every height down to 1, whatever the disk held |

Filling the holes between a node's own runs was rejected. An idle spare has the log's first blocks, so that would send it back to block 1.

The price: while the archive is away, a client or node that has been off for longer than every retention cannot link what it last saw, and waits.

## Dropping

A page has 65,536 headers, or 23 MB. Dropping only whole pages would leave a small node's disk a sawtooth. Rewriting a page would write megabytes beside the votes twice a minute.
So the node punches a hole for each tile, and removes the file with the page's last. The format is unchanged, since pages were sparse already.

## Leisure

A trial had restocked at a fixed 8 MiB/s. That ignores a quiet log, whose cost is signatures. So each part of the work is followed by a rest three times as long, and two lots run at once in place of six.
That bounds the share of a core whatever the blocks are like. Its effect on appends' waits has not been measured.
The charge of 10 KiB for each small block went too. It was a second way to bound the processor, and slowed the copies that a release does wait for.
