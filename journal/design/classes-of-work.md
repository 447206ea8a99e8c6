# Putting a node's own appends first

## The problem

On separate machines, hospitals that had lost 0.6 to 1.3 of their four cores had a p99 of 240 to 270 ms, where the others had 130 to 160.
The guess was that their appends queue behind the log that they relay, and that three classes of work would cure it.

## The bed

One acceptor and four replicas as real processes, on loopback and in memory. The log is 60 MB/s of 8 KB entries. One replica has a core to itself, of which it uses 0.4,
and its hospital appends 150 entries a second. Busy loops then share that core: one loop stands for half of the cores taken. Shedding was off.
The machine was busy with other work. Each cell is the median and the p99 of that hospital's waits, in ms, in three alternate runs of 8 or 9 s.

| | No loop | One loop | Two loops |
|---|---|---|---|
| As it was | 6.0, 13; 7.1, 18; 6.0, 15 | 7.0, 17; 9.5, 26; 7.4, 18 | 9.1, 23; 11.2, 31; 10.6, 29 |
| One piece of live work at a time, and one of the index | 6.5, 20; 6.3, 14; 6.9, 17 | 7.2, 18; 8.2, 19; 8.0, 22 | 10.3, 28; 11.2, 28; 9.9, 25 |
| **Bulk on its own threads, at niceness 5 and 10** | 6.7, 24; 7.4, 21; 6.7, 19 | 8.7, 29; 6.7, 17; 7.3, 20 | 9.9, 28; 9.5, 23; 9.9, 25 |
| Time slices of 0.3 ms for every thread | 5.8, 14; 6.4, 15; 6.7, 17 | 6.3, 14; 7.5, 19; 6.9, 17 | 7.1, 18; 9.0, 22; 8.8, 24 |

The commit "Try three ways to put a node's own appends first" has all three.

**On this bed, short slices won.** The node's bulk comes in pieces of well under a millisecond, so there is little to overtake.
An append wakes several threads in turn, and each waits for another program's time slice. Bounding the classes changed nothing beyond the noise.
Low-priority threads gained about 2 ms at p99 beside two loops, and lost about 6 with none. A likely cause is that they hold locks, and the collector waits for them.
Short slices gained 2 ms at the median and 6 at p99 beside two loops, for up to a tenth more processor time there and none on a free core. They need Linux 6.12.

A process of the highest priority that ran half of the time stood for a hypervisor's theft. Then p99 was 24 to 37 ms whatever was tried, and once 68.
Nothing inside the machine gets that time back. Only having less to do helps, and [shedding](shedding.md) does that.

Acceptors were not measured, and nor was a node whose own work fills its cores.

## Separate machines said otherwise

The same three ran as a Latin square over 58 four-core hospitals at the peak, in four runs of 25 s. There a node shares its cores with its hospital's client and with the network's tunnel, and no loop is busy.

| Against none | Median | p99 |
|---|--:|--:|
| two pieces of live work at a time | −4.1% | −5.8% |
| **threads at niceness 10 and 15** | −11.7% | −14.4% |
| short slices | nothing | nothing |

So short slices, which had been kept on the bed's word, were removed, and the threads were finished.

## How low

Back on the bed, at 70 MB/s and with shedding, those threads did great harm beside busy loops. Each figure is the p99 of one run, in ms.

| Niceness | Go's processors | No loop | One loop | Three loops |
|---|--:|--:|--:|--:|
| the earlier program | 8 | 21, 20, 23 | 21, 24, 20, 20 | 40, 45, 38, 45 |
| 10 and 15 | 4 | 16, 17, 15 | 59, 55, 134 | 366, 457, 326 |
| 10 and 15 | 8 | | 22 | 177 |
| 10 and 15 | 32 | | 18 | 132 |
| **5 and 10** | 8 | | 17 | 32 |
| 5 and 10 | 16 | | 20 | 38 |
| 3 and 5 | 8 | | 19 | 30 |
| 3 and 5 | 4 | | 27 | 36 |

A thread that the kernel has put aside keeps its Go processor, so four are soon all held. More processors do not cure it all. The likely rest is that the collector waits for every thread.
So the niceness is 5 and 10, with eight processors.

## Only while it keeps up

On hosts that took up to 2.5 of a hospital's four cores, that setting left fourteen hospitals of sixty unable to take in the log. The Latin square had judged only waits, and its runs were too short to show this.
Each row is one run on one set of machines, where the yardstick's median was 83 ms and its delivery's p99 15 s. The last three lack two starved hospitals, whose loads were stopped before they had drained.

| Low priority for | Median wait, ms | Its p99 | Delivery's median | Its p99 |
|---|--:|--:|--:|--:|
| all copying, 100 s | 109 | 328 | 1,589 | **38,535** |
| nothing, 60 s | 118 | 401 | 424 | 2,032 |
| all but receiving | 112 | 375 | 408 | 8,651 |
| **all, until bodies are 300 ms behind** | 100 | 309 | 371 | 4,915 |

Only a replica with no role lowers anything, and only on a busy log. A priority cannot be raised again without privilege, so the thread ends, and its loop goes on in an ordinary goroutine.
The pack store's writer does that too when 64 MiB wait for it, and the index when a lookup waits or it is 64 blocks behind. Acceptors have no classes.

## All together

The earlier program alternately with the finished one, which also sheds and has [the new fresh reads](fresh-reads.md). Each figure is the p99 of a run of 6 s, in ms.

| Loops | Appends before | After | Fresh reads before | After |
|--:|---|---|---|---|
| 0 | 16, 20, 27 | 15, 18, 18 | 36, 39, 50 | 17, 25, 29 |
| 1 | 24, 26, 47 | 19, 20, 28 | 47, 50, 75 | 26, 27, 50 |
| 3 | 44, 46, 55 | 33, 35, 40 | 67, 73, 81 | 42, 51, 60 |

On a free core the replica took 0.46 to 0.50 of it, against 0.43 to 0.45. A goroutine with its own thread needs a switch of threads each time it waits, which is the likely cause.

## Where a full replica's processor time goes

Four profiles of two hospitals at the peak, 1.06 cores in all:

| | % |
|---|--:|
| reading and decrypting frames | 13 |
| hashing bodies | 9 |
| asking for bodies, and handing them to the store | 5 |
| sending them on | 9 |
| writing them | 5 |
| decoding, checking and applying outlines | 12 |
| the index, and its compactions | 9 |
| its own appends and readers | 12 |
| Go's scheduler and collector | 7 |
| the archive | 3 |
| all else | 16 |

Four processors in place of eight saved 0.11 of a core on four-core hospitals, at the same median. It was taken, and then given up for the low-priority threads.
Three savings were weighed by these profiles, and not built. Pooled frames could save 1.6%, but bodies share their frame with the store and with readers, so a mistake would change an entry.
The copy into the journal is 1.9%, and direct writes need it aligned. Parsing each summary again for the index is 1.5%.

## In detail, at protocol version 9

### The link's floor, and the processor

The background rate has a floor of 4 MiB/s, so copies are restored however busy the link is. Both ends apply it, so a source need not believe what an asker says of its own urgency.
A key without a seat also has a fixed budget for its frames, and for the outlines that it fetches.

### Who gets the processor

On Linux, while the log is busy, a replica with no role copies it on threads of low priority, so that its hospital's appends and barriers come first.
Once its bodies, or its typical mate's, are 300 ms behind, it copies at the usual priority until it has kept up for 5 s.
Live bodies and the index run at niceness 5, and the connections for history at 10. The index has the usual priority while a lookup waits. Acceptors lower nothing.
