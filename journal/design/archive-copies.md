# The archive is not the only copy, and its work is done once

**Partly superseded** by [two stores](two-stores.md): a release waits only for blocks that are in no store.

**The problems**, from an independent check of 0ec0944. Seven routine replacements left the archive as the only copy, though no node had a
retention limit, and the status said that three more failures were safe. Leavers were released while the archive was failing. An acceptor with no address
for the archive called archived entries discarded. And the bucket took in 1.3 times the log and sent out 1.8, or two and four times when nodes were slow.

## Copies

A node now copies back to its own retention. That is a chore of its own, below `KeepFrom`, so the gatherer did not change.

| Option (reasoned, not measured) | |
|---|---|
| Every acceptor holds every body that it retains | Simplest, but each would take in the whole peak. Kept for acceptors with no limit, and for all while the archive fails |
| A release always waits for the copy | Days, for a large disk. Kept for when the archive is failing |
| The archive as a setting of genesis | No log could gain one later. The log already records the archive's marker, so that is the setting. Before the first trim it says nothing |

A newcomer may be unable to fill its retention from peers, if theirs ends sooner. While the archive fails, that holds a release up, and is what the waiver is for.

The first test of the kept leaver passed without the rule: on loopback the copy was done before the release. It now thins the leavers' links.

## The rota

Stand-ins went by how long a piece had waited, so slowness made work. The first idea was for each node to report the bytes that it had moved.
A liar can raise such a count for ever, and an honest node that waits on a slow store cannot. So progress is only what is signed, and a node is
judged against what the others take, on the pieces after its own. Simulated at sixteen pieces a second, with 32 replicas at work:

| 113 pieces | Uploads begun | Lag |
|---|--:|--:|
| a replica is dead | 113 | 0.6 s |
| one node in ten is stuck | 118 | 3.7 s |
| all become 30 to 50 times slower | 113 | |
| the same, standing in after 2 s regardless | 263 | |

**A wrong guess** was that stand-ins explained the 1.3 in good times. On real processes there were none. Pieces overlapped, by 2.6 blocks on average, since a
replica has few certificates, and at the peak a piece is only about 15 blocks. An acceptor now sends the uploader the certificate that it needs.
With eight replicas the overlap fell from 123 blocks in 49 pieces (20,000 appends a second) to 1 in 27 (10,000 a second). Larger pieces would have lengthened the lag and every lookup.

The scrubs could read 56 MiB/s, which is the rest of the 1.8. They now read 9 at most, of which the acceptors share 2 for old objects, so less of a busy log is read back before it is dropped.

**Not measured:** the bucket's bytes and the lag at 120 MB/s on real machines.
