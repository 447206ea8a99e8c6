# Acceptors dropped copies that they had not read back from the archive

**How it showed.** By reading, and then in a test: with over 8 MiB to drop, an acceptor let go of a block whose archived bodies had a flipped bit.
At the peak it read 3% of what it dropped. A false object of the right name passed in the same way.

**Cause.** Reading before a drop had a budget of 1 MiB/s and ten seconds. What did not fit was only listed.

**Fix.** The budget is gone. An acceptor drops only what it has read and verified, eight segments at a time. If that stays behind for 30 s, the status says so.

**Test.** `TestAnAcceptorDropsNothingThatItHasNotReadBack`.

**Cost.** Large at the peak, and worked out, not measured: once retention is full, each acceptor receives 139 MB/s more and needs about one more core,
and the archive sends seven times as much. A store that cannot do that lets disks fill. False objects that are slow to read now hold drops up, where they used to let them through unread.
A node remembers up to 16,000 that have failed and tries those last, so each look gets further than the one before: `TestFalseObjectsThatOutlastOneLookDoNotHoldUpDropsForGood`.
A liar that adds them faster than they can be read still stops drops. That is open: `TestKnownBugASteadyFlowOfFalseObjectsHoldsUpDrops`. The cure is names that carry their two signatures, which was not tried.

**Not chosen.** Sharing the reading among acceptors leaves the others free to drop, and no one acceptor has every body. A store's own checksum says what was put, not what can be read, and a folder has none.

Replicas and spares still went by a listing. That is [fixed too](bug-replica-dropped-last-sound-copy.md).

**An independent check** found that with `expire=`, one header that an acceptor could not read made the blocks below it pass for expired, so that it dropped them without reading their bodies back.
It now goes by each block's own time: `TestRotOnANodesOwnDiskDoesNotMakeYoungBlocksPassForExpired`.

## Two related doubts

*"Until the first trim, any folder passes for the archive."* That loses nothing. A trim needs a node of a second hospital to read a segment back under the same marker,
so nodes whose mounts are missing drop nothing, and say that the archive is behind: `TestNothingIsDroppedToPlacesThatTheNodesDoNotShare`.
A wrong place that they do share holds all that they drop, and once the marker is recorded no other place passes.

*One node can destroy an archive that allows deletes.* That is still open: `TestKnownBugOneNodeCanDestroyAnArchiveThatAllowsDeletes`.
No fix in the nodes is possible. A node that can delete an object can do so at any time, with no message to any other node.
Take two runs that are the same until the last honest node drops a block. In one, a corrupt node then deletes the block's objects. No honest node can tell the runs apart before it drops, so it drops in both or in neither.
If in both, entries are lost. If in neither, nothing is ever dropped to such a store, every disk fills, and the log stops; an operator can have that today, by setting no retention.
More copies, signatures or encryption in the same store are deleted with the rest. To ask two hospitals' leave before the first drop would change who chose the risk, and not the loss.
Nor can a node prove that a store is safe, since it can try only its own credentials. So the protection has to be the store's, and the status says when the store is seen to lack it.
