# Replacements and empty disks lost records of access

**How it showed.** An independent check replaced all three acceptors, and erased them when the command said so (K01). It also gave each an empty disk in turn, whenever the status said healthy (L01). Both lost a lookup out of scope that all three had.

**The cause.** The records were copied in the background, and nothing knew when the copy was whole.

**The fix.** An acceptor *takes over* at each start and in each new group: it has the other acceptors and the leavers push all that it lacks (`disclosure/takeover.go`).
It needs a majority of each group since the last release, and waits for any other source that is still sending. Until then it witnesses no release, and counts what it lacks in `Holding.Lacking`, so the log is not healthy.
A source whose disk is full still hands over. Two hospitals' waiver gives up what silent nodes have.

**Not chosen.** Waiting for every leaver would keep a dead one for ever. Counting silent members without the charters would do so after a newcomer died too.

**The test.** `TestNoLeaverIsReleasedWhileTheNewcomersLackItsRecords` on real processes, `TestNewcomersHaveEveryRecordOnceTheyHaveTakenOver`, `TestAKeeperOnAnEmptyDiskHasEveryRecordOnceItHasTakenOver` and `TestATakeoverNeedsAMajorityOfTheEarlierGroupThatKnowsTheLater`.

**The cost.** A release and a healthy status wait for the copy, which uses what appends leave of the link. A source that is paused or cut off adds two seconds.

**What it broke.** The lab's forks across a replacement could not be staged. Their liar had no client port, and the leaver was cut off, so one of three had handed over and the release rightly waited.
The liar now claims to have handed over, as it claims to hold the log. The attacks and their checks are unchanged.
