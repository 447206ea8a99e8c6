# A replica dropped the last sound copy of entries that had rotted in the archive

**How it showed.** In a test, a bit was flipped in a block's archived bodies, and a replica let the block go. If its retention is longer than the acceptors', no sound copy is then left.

**Cause.** Only acceptors [read back before a drop](bug-dropped-without-reading-back.md). Other nodes went by a listing, which cannot see rot.

**Fix.** Every node reads back what it drops. One that finds a gap keeps its blocks and uploads them again itself, after the acceptors have had their turns, since none of them may know of the gap.
A replica does not read the blocks that it skipped while it was away. If it lacks the headers that link a segment to its chain, it fetches them.

**Tests.** `TestAReplicaKeepsAndMendsWhatHasRottedInTheArchive`, `TestAReplicaReadsBackOnlyWhatItHolds`.

**Cost.** Large at the peak, and worked out, not measured. Once its retention is full, each replica receives 139 MB/s more and needs about one more core. For sixty, the store must send 8.3 GB/s more.
A store that cannot lets disks fill, the acceptors' too, and the status says so. A replica with no retention drops nothing, and reads nothing. No format changes.

The simulated story `filtered-read` shows it: with four replicas that drop, the hospitals read back 4.8 bytes for each committed byte, against a bound of 1.5.
Its bounds are unchanged. They now leave out one whole reading of each of a segment's objects by each replica, up to the size of what lies beyond its retention.

**Not chosen.** Each of these reads less.

- *Read only if this retention is the longer.* A node knows no retention but its own.
- *Read only what no peer still holds.* Two replicas would each count on the other's copy. An acceptor's word would be better, but no one acceptor has every body.
- *Read within a budget.* That leaves the bug at the peak.
- *Have the log record the height below which the acceptors have dropped*, so that only a replica that lags far behind it reads back. That would be sound, and changes the replicated state.

**An independent check** found that replicas all joined in a mend that outlasted their turns: six stored 49 segments for 12 gaps. A node that finds a gap mended by another now waits its turn again, and they store 24:
`TestReplicasLeaveALongMendToTheNodeThatHasBegunIt`. It also found that the story `restock` drops too, and broke its bound, so the count above applies to every story. A filter that fetches whole segments, and a replica that reads back twice, still break it.

A second independent check read the new turn. Each gap that proves sound puts off a node's mend of the others, so a store that often fails a read can delay the last replica. That was not reproduced.
It also [judged the stories' new count](../../checks/changed-tests-5.md#the-bytes-that-hospitals-read-back).
