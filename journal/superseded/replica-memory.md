# An idle replica's memory

**Superseded:** the shrinking that this page describes [is gone](../design/one-way.md#an-idle-replicas-memory).

**The problem.** An idle replica may have 40 MB. Soon after 10,000/s on separate machines, replicas had 43 to 84, and one 249. About 20 is the program's text.

**What held the rest.** Heap profiles showed only 3 to 6 MB alive. So it was not a leak, but these:

- A replica shrank 2 to 4 s after its last block, and then every 30 s. Any block, even a fresh read's, began the wait again, and what it took after a shrink stayed until the next.
- The journal asks for huge pages under its buffer. That advice outlives the buffer, so 2 MB stayed resident for each small object that later lay there.
- The buffer for backfill and the cache of archived volumes were never dropped.
- The cache of recent blocks filled its 128 MiB at any rate, and the collector lets the heap grow to three times what is alive. The runtime's own tables grow with the heap, and do not shrink.

The second and the last were seen in running replicas, and the others in the code. Their shares were not measured apart.

**Now** a replica is quiet when a second brings under 50 entries and it allocates little. It then drops its caches, turns huge pages off, and gives memory back: after 2 s, after
4 s, and whenever it has grown by 2 MB. One shrink costs about 5 ms of processor time. Beyond 32 MiB, the cache keeps a block for 3 s.

`kestrel-lab scale --payload random` on eight cores of a shared virtual machine, 10 s after the load; the mean and the most, in MB:

| | Before | After | After, with a tree for each stripe |
|---|--:|--:|--:|
| 24 nodes, 10,000/s | 36, 39 | 34, 36 | 38, **41** |
| 16 nodes, 40,000/s | 40, 43 | 36, 37 | 38, **41** |
| 100 nodes, 1,000/s | 130, 241 | 37, **43** | **40**, **46** |

With 100 nodes, and in all of the last column, the cores were saturated, and replicas, which that command runs at the lowest priority, tried many parents. Each connection
left over from that costs about 80 KB until it closes. At equal priority, 14 replicas on the same cores had 30 to 34 MB from 3 s after 10,000/s on, with either relay.

**Tried, and undone:** keeping *no* block for over 3 s. It saved nothing at 1,000/s, and children that lagged read their parents' disks at over 100 MB/s in all.
**Not tried:** a memory limit, under which a busy replica would collect all the time.
