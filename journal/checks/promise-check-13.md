# The promises, a thirteenth time: real file systems

An independent check ran a0f3dd9f as separate processes, on four cores of a busy machine. No acknowledged entry was lost, moved or doubled. Two bugs made callers wait.
[The verdicts](promise-verdicts.md) have each promise.

## What broke

| | What happens | It takes | Promises | Cause |
|---|---|---|---|---|
| A71 | After a power cut everywhere, every node is back with its own disk and says that its files are copies. None stands for election, and a vouch is refused. The status tells a person to delete the birthmarks. `0a5b7b2` goes on | A power cut soon after most acceptors have started, on ext4 that is nearly full or has `data=writeback,nodelalloc` | 3, 31, 43 | `Make` in `internal/node/birthmark` does not sync, and each start makes the marks anew. They come back as zeros, which `Judge` takes for a copy |
| A72 | A JSON read of an archived entry takes 78 s at a replica, though the bucket answers every new connection | A firewall before the bucket forgets its open connections | 45 | By reading: `internal/archive/s3.go` has no short limit on one try. Each read spends its 25 s on one dead connection of the pool |

Each showed in three runs of three, and passed with its trigger left out. A random run also ended at A71.

## What held

| Run | Faults | Judged |
|---|---|---|
| load, twice | kills, pauses, cuts, old and erased disks, and replacements. In one, each start ran `0a5b7b2` or this program | 163,660 entries, with every request and answer |
| load, three times | each node had its own ext4 or XFS, which filled, hung, failed, or lost its unsynced writes in one of 50 power cuts. One run deleted the birthmarks, to get past A71 | 188,981 entries, in the same way |
| reach | a retention of 3 MiB, with an archive or with `discard`; erased disks and indexes | old reads, lookups, receipts and resends |
| replicas | up to 16 of 18 were down, paused, cut off, erased or moved, while acceptors were replaced | appends, fresh reads and lookups at each |
| lasting | a node's disk or standard error hung; a link of 800 kbit/s; forgotten connections | each kind of request, within 45 s |
| overload | as many appends as would go, a replacement, and a killed leader | 875,538 appends, and each node's memory |

A replica whose standard error was blocked stopped serving at the next replacement. Go clients went on without it.

## No verdict

- **8 and 15.** With two of seven replaced at 3,000 appends a second, the longest gaps were 67, 109 and 130 ms, and 41 with no replacement. The machine was too busy to judge by.
- **A client's list of members** stayed unreadable when its machine lost power every few seconds from its first start. One later power cut left the earlier list, as is meant.
- **Not tried:** the peak, wrong clocks, liars, revocations, and too few file descriptors.
