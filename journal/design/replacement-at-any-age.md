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

## In detail, at protocol version 9

### What a node claims, and what a release waits for

`KeepFrom` is a height in the replicated state: the lowest that the acceptors answer for. From there up an acceptor must hold every outline,
and the bodies that [are due](../../docs/design/scale.md#what-acceptors-fetch), which with no archive is all of them. It must also hold the lineage, and the evidence from [`EvidenceFrom`](../../docs/design/archive.md#old-headers) up.
It does without a hole in that only if the hole's top is [written off](../../docs/design/archive.md), no peer nor the archive has given it for 5 s, and the rest is written off too or is in a sound archive. It goes on asking, and waits for any leaver that has never said no and is not waived.

Each node, other than a replica, tells the leader its **holding**: its unbroken run of whole blocks, whether it has all the evidence, and below which height it can do without entries.
It counts only what is synced and not known to be damaged. The cluster is healthy only when every acceptor holds what it must.
A leaver is released when a majority of the acceptors stay, and hold the earlier rounds whole from `KeepFrom` up, and [every store has the round](../../docs/design/archive.md#the-stores-witness-the-groups).
It reads nothing, and waits for no restocking. Below `KeepFrom` it waits only for the following, unless [two hospitals waive it](../../docs/operate/runbook.md#an-archive-that-is-away-or-damaged):

### Backfill and restocking

A newcomer, a node that was away and a node with a damaged disk all have holes, and **backfill** treats them alike. It runs on members with a role and on replicas,
from `KeepFrom` or the last checkpoint, whichever is lower. If a hole or an unread charter stopped a start's replay, that goes on once the hole is filled or the disk can be read, through to the blocks that were not yet committed.

It fills a hole from the top down. The block above the hole names its parent's hash, so no source need be trusted; signatures are checked too.
It looks first on this disk, among blocks that were written before they were known to be committed. Then it asks peers, who look among theirs too, and then the archive.
Bodies are [fetched](../../docs/design/scale.md#fetching-bodies) once their outlines are here. All of this goes at [the background rate](../../docs/design/scale.md#who-gets-the-link), and on at most half of the cores. A hole that no one can fill is reported.

Hashes prove a block to the node itself, but a receipt, a page of a read and an archive segment must each end in a **certificate** that is not far off.
A liar could hand over true blocks and leave out their certificates. So a run of blocks is *bare* if it goes too far without one, and backfill and the archive's checker pass over a bare copy.
A node that was given a bare span while catching up does not claim its evidence, and fetches it again.
If no peer has better, the word of the node's own hospital, or of two others, settles that there are no more certificates.

With an archive, a node also **restocks**: it copies the blocks below `KeepFrom` that its own retention covers. Otherwise a few replacements would leave the archive with the only copy.

| Node | Restocks |
|---|---|
| a replica, or an acceptor with no limit on retention | every hole |
| an acceptor with a limit | the rounds before it got its seat or the group shrank, and blocks that may have lost a body to damage. It makes do with its share of the rest |

An acceptor with a limit only warms a cache, so it restocks at leisure, and the status only notes that. With no limit, the cluster is not healthy until the earlier rounds are copied.
Nor is it healthy while a damaged body is yet to be fetched. Restocking passes over what is gone of a declared gap, and goes on below it.
With no archive, acceptors also copy the outlines that are left of such a gap, and a release waits for that.
The leader's status gives the positions that most acceptors no longer hold, as `only_copy_below`. It does not count replicas.
