# An independent check of the fix to unread charters

An independent tester tried [the fix](../bugs/storage/bug-unread-charter-forgotten.md) as of `33a5b22`, on three acceptors as real processes, with light load. **It did not break, and nothing was found to be worse than before.**

## The bug, staged

The log had about 22 charters, and a checkpoint after most of them. All nodes were stopped, and a bit was flipped in all but the last three charters on each disk. The nodes were started, and 20 s later the bits were put back.
Without the fix (one run), all three stayed "copying history" and were then reported stuck, and new clients failed with "unknown charter".
With it (two runs), the cluster was healthy within 1.3 s, and a new client read every checked entry at each node. In both builds a new client could neither read nor append while no node could read those charters.

## What else held

| Case | Result |
|---|---|
| The scenario that first showed the bug: six power losses with failing reads | 19 promises held and none broke, over 10,462 appends. The bug was rare there, so one pass proves little |
| Every read of the charters' file fails with `EIO` at all nodes, for 20 s | healthy within 1.4 s of the end, also with nodes built with the race detector, which reported nothing |
| The same flipped bits in charters that a start needs | no quorum until the bits were put back, as before the fix; then healthy within a second |
| Lasting rot at one node, or at every node with one sound copy of each charter; a file cut to a third | mended |

There was no busy loop. With 20 rotten charters a node used 4% to 7% of a processor, about as much as before the fix. A failing file was read about 35 times a second. Memory stayed level in these short runs. No audit found a fork.

**From reading the code.** The lineage's lock is taken before the store's, as it already was, and the store calls nothing while it holds its own.
A regained charter was put there as verified, and must match its checksum and its link. A start would recall it too. The set of regained charters has at most one entry for each charter.

**The race detector** passed `ledger`, the stores, the new test 20 times, and 90 of the 108 tests of `replicate`, each on one processor as CI runs them. Time ran out for the rest, but for one that failed.
That was a race in the test itself, and not of this fix: `TestCertificatesThatNoOneHasAreDoneWithout` set a field of its fixture while nodes read it. It showed in one run of nine. The field is now atomic.
On several processors the detector itself crashed in that package, as the Makefile says that it does.

## Seen, and left

- While reads of the file fail and writes succeed, charters that are in memory are written again and again. The file grew by 5 to 20 KB a second. It grew before the fix too, by up to 45 KB a second. [That was fixed later](../bugs/storage/bug-charters-file-grew.md).
- From the code only: no peer is asked for a charter that nothing was built on. If such a one is on a bad sector, it is tried at every step for as long as the node runs.
  The rereads also come before a peer is asked, so a disk that is slow to fail delays that.

**Not tried:** reads that hang, recoveries, anchors, replicas, an archive, more than 1,024 charters, and long runs.
