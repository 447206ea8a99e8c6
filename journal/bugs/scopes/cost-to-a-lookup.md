# What the fixes cost a lookup

One client made JSON lookups of a patient with one entry, 10 ms apart, at one of three acceptors. All ran on three cores of a busy machine, with one disk, over loopback.
Each run had 500 lookups within the scope and 50 out of it. The builds took turns, three times. No real link was measured.

| Lookup, in ms | `0a5b7b2`: medians | 90th percentiles | With the fixes: medians | 90th percentiles |
|---|---|---|---|---|
| within the scope | 1.5, 1.4, 1.4 | 1.9, 1.8, 1.9 | 2.9, 2.7, 2.6 | 83, 3.9, 5.6 |
| out of scope | 6.3, 6.4, 5.4 | 9.5, 9.4, 7.5 | 7.0, 6.2, 4.9 | 81, 8.1, 6.7 |

A lookup within the scope now [waits for a sync](bug-answered-before-the-record-was-synced.md), so it is as slow as the disk. The first run's long tail was not traced; other work shared that disk.
One out of scope [waits for a majority](bug-lookup-answered-on-two-disks.md), which of three acceptors is no more than before. That page has figures for seven.
A node's first lookup, which [needs a keeper](bug-answered-before-the-run-was-known.md), took 12 to 15 ms, against 8 to 11.
