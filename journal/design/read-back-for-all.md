# The archive is read back for all

**Superseded** by [two stores](two-stores.md).

Every node read back all that it dropped. At the peak that asks 9 GB/s of one store for 70 nodes, and their disks were filling within 80 s.
Every member also owed every header, and each start sent the scrub back to block 1. [Version 7](protocol-7.md) has the fields. This page is about who fills them.

## Whose turn it is

The trouble is that an acceptor must know whose word to believe, long after it has forgotten where the segments were cut.

| Unit of the rota | Why not |
|---|---|
| the segment, as the asking node names it | a liar chooses ranges that fall to itself |
| the segment, as the acceptors list it | false names cut it anywhere. Every name would need an answer |
| 16 or 64 heights | segments straddle the ends, and are read twice. A quiet log's have 240 blocks |
| 1,024 heights | chosen: every segment is cut there, so none is read twice |

Only the last was built. Its cost is that a lot is 560 MB at the peak, on one node's link. With eight replicas that each have room for a quarter of the log,
at 16 segments a second, a drop waited at most 13.1 s, and 512 segments took 512 readings (`TestDropsKeepUpWithSixteenSegmentsASecond`, on a virtual clock).

That test first failed at 20 s. The guess was that turns passed too soon, to a busy neighbour, and mending that changed nothing. The node asked only for its first unchecked run, so the lots were read one after another.

The design wanted the second reader to be of another hospital than the uploader. The log does not record uploaders, and a lot has up to 64 of them. The first check already has two hospitals.
What is given up is this: if an object rots, and its lot falls to a liar, nodes drop it. Before, each would have found the rot itself.

## What the archive sends

These are whole nodes on a virtual clock, at 3 MiB/s with 16 MiB of retention, one run each. Listings, markers and the scrub are included.

| Seven acceptors, and | Bytes sent for each byte stored |
|---|--:|
| 4 replicas | 2.41 |
| 6 replicas | 2.31 |
| 16 replicas | 2.32 |
| 4 replicas, if each node reads for itself, or each acceptor does | 7.8 and 9.1 |

`ReplicasThatDropReadTheArchiveManyTimes` measures 1.83 against its 1.5. Two readings cannot meet that.

The scrub's 2 MiB/s would alone have been two thirds of that log. A fixed share of the log's rate would take many times the log's age for a pass, so it has a floor of 512 KiB/s.
By arithmetic the bound of 2.5 therefore holds above about 1.3 MB/s. Below that the scrub is most of what the archive sends.
Nodes that drop a block far apart each cost a check. Replicas, followers and the leader with one large `retain_bytes` are up to three such groups.

## A check's age

A date is a height. Ages in heights fail on an idle log, where a check of last week is one block old, and headers' times need clocks that agree.
So each node notes by its own clock how far the log had got, while it hears a leader. It trusts no check from before its start. On an idle log the first check cannot be dated, and its record dates a second.

## The scrub

A cursor's step takes a block, and a small archive is gone round in seconds. So the acceptors run ahead of the cursors, and the log catches up every 8,192 blocks or half an hour.
If each read everything, seven would cover a seventh as much, so they take each other's word for their own lots. The lots go round with each pass.

## Sealing

Only the leader gives out this work, since no turn has to be believed: three hospitals' words are. Two are not enough, because a sealer may call itself a reader.
A log of 300,000 blocks from version 6 was sealed 25 s after the switch, by seven nodes on four cores, as 36 objects of 98 MB in all. Each node's `evidence/` then took 2 MB. Three million would take four minutes, by arithmetic.

The state has no field for a damaged sealed object. It is recorded as damage to the first block that it lacks, and whoever looks at such a block reads its tile too.

## Found by reading it again

Each has a test that failed first.

- A segment that had partly expired was vouched for without its bodies.
- A segment that an acceptor could not link to its chain ended damage.
- A false name stood in for a declared gap's headers, which no other node need have read back.

## A crash of the runtime

One raced run of the package ended with SIGSEGV in `runtime.(*timer).maybeRunChan`, under a select in `repeat`. The likely cause is timers that were due when they were set, in several goroutines of one bubble.
`repeat` now sets none. The crash was seen once, so its absence since proves little. [An independent check](../checks/check-custody.md#the-crash) went into the cause.

## Left

A corrupt member can ask for checks without end. Each archiver reads one batch at a time, so the cost is bounded, but it is the archivers' spare links.
