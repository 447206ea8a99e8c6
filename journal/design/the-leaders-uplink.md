# The leader's uplink

An independent check had sixteen hospitals write 12 Mbit/s. The leader sent 76, and with an uplink of 50, hospitals stalled for seconds.

**The guess was wrong.** It blamed the proofs. But under 2 MB/s the log counted as quiet, so every body rode in its block, and the leader sent it six times.

The longest wait is that of `TestAFullUplinkAtTheLeaderStallsNoHospital`, in which 0.8 MB/s begins at once, and the leader can send 1 MB/s.

| Change | Why | Longest wait |
|---|---|--:|
| none | | 5.3 s |
| 1 alone: quiet ends at 0.25 MB/s | | 5.5 s |
| 2 alone: about three packs, and eight blocks, in the time that an answer takes | their number fell only as the root of the wait | 3.7 s |
| 1 and 2 | | **12.6 s** |
| and 3: a backlog of 16 KiB ends the quiet | a full link lists little, which looked quiet, which kept it full | 3.2 s |
| and 4: a pack rides only if at most three are on their way | word that the quiet was over waited in the full link's queue | 0.7 to 1.1 s |

Changes 1 and 2 already passed the check's script, so only the thinner link showed the need for 3 and 4. Change 2 costs nothing on the virtual bed: 42.9 ms against 43.8, and 78.1 against 78.0 when noisy.
On real processes, the script's longest gap is 0.1 s at 20 Mbit/s too, with 1,250 entries a second.

**What is left.** With no cap, the leader still sends 38 Mbit/s for 1,300 a second. Each small pack's header goes to six acceptors, and its proof to the packer.
That buys short waits, and shrinks by itself when the link is short. The leader still proves every pack, so that no append depends on its watcher.
Between 0.25 and 2 MB/s an append now pays for its holders' sync.
At 470 entries a second on real processes, one run each, the leader's 52 Mbit/s became 25, and the seven acceptors' 2.29 cores became 2.55.

The backlog after a lost quorum is still sent more than once: 1.86 times, with changes 1 and 2, against a bound of 1.4.

## What each link carries

Up to a few thousand entries a second, most bytes go by the pack and the block, and not by the entry. These are MB/s in and out, with seven acceptors, entries of 1 KB, a replica at each hospital and no archive.
They were measured on [the virtual bed](../../compare/line/README.md), without the headers of TCP and IP.

| Entries a second | Hospitals | The leader | Another acceptor | A hospital's node |
|--:|--:|--:|--:|--:|
| 100 | 16 | 0.4, 1.7 | 0.35, 0.33 | 0.18, 0.11 |
| 500 | 16 | 1.2, 3.0 | 1.3, 1.0 | 0.9, 0.9 |
| 1,500 | 16 | 2.6, 5.3 | 2.9, 1.9 | 2.2, 2.4 |
| 1,500 | 60 | 3.0, 7.6 | 3.5, 3.0 | 2.6, 2.6 |
| 10,000 | 16 | 11.7, 6.9 | 12.2, 6.5 | 10.9, 13.4 |

If the leader's uplink is narrower, packs and blocks get fewer and larger, and appends wait longer. An uplink of 2.5 MB/s has carried 1,250 entries a second from sixteen hospitals.

**For higher rates there are only sums, not measurements.** There are seven acceptors and an archive. The log grows by L a second, of which one hospital writes W.
The peak is 120,000 entries a second that do not compress, so L is 132 MB/s, and W is 28 for the busiest hospital in [the benchmark's load](../../docs/develop/bench.md#the-traffic).

| Node | Receives | Sends | At the peak, in and out, MB/s |
|---|---|---|---|
| a hospital's, for its appends | receipts' proofs | 5W, or W with `one_copy` | out: 140, or 28 |
| … and as a replica | the whole log, less W | about L, to other replicas; [less the more it writes](../../docs/design/scale.md#fetching-bodies) | up to 132; 0 to 150 more |
| … or as a scoped node | its patients' entries from other hospitals | its own on theirs, and L/20 to each of up to two children | about 1; 1 to 15 more |
| … or as a light node | headers, and its patients' entries from other hospitals | nothing | about 1; 0 |
| an acceptor that does not lead | 5L/6, or L while it fetches every pack | L/6 for each replica group that it feeds, so [L/2 with sixty replicas](../../docs/design/scale.md#replica-groups); 4L/6 more if all hospitals set `one_copy` | 110 to 132; 22 to 66, and 88 more |
| the leader | summaries, L/20 | outlines to each other acceptor and newcomer, L/20 each | 7; 40 to 55 |

Add L/20 of outlines to what each node but a light one receives, and three times that to what a replica with children sends. Add its readers, [its share of the archive's work](../../docs/design/storage.md#sizing-for-120000-appends-a-second), and room to catch up.
With three acceptors down, each of the rest receives L. A Go client that signs for itself always sends five copies.

Each store takes in the log once, and sends it once to be checked. What is left of its link goes to old reads and to filling another store. Links of 180 MB/s are too thin for the peak.

## At a light load

On the virtual bed, at 1,500 entries of 1 KB a second from sixty hospitals and with no archive, the leader sends 7.6 MB/s, and no other node sends or receives over 3.5. [An earlier section](#what-each-link-carries) has other rates, and the sums for each role.
