# A replica's own packs filled its disk

A replica stores each pack that it signs, so that it need not fetch it back. That write alone asked the gauge for no room.
While a store was away and most acceptors still had room, the hospital went on writing, and the disk filled to its last byte. The node restarted, spent its ballast, and then could not start at all.

`TestAMinorityOfFullDisksRefusesNothing` had staged this since it was written, and passed, because the status took no notice of a dead replica. Once a hospital with no node made the status unhealthy, it failed in CI, and in three of the first four runs by hand to end.

The pack is now stored only if the gauge allows a new body. Otherwise it is fetched like any other, once there is room. Eight runs of eight then passed.

## What is left

On disks of 32 MB a node still runs out of room, about 2 s after the store is back: the replica in 17 runs of 20, and an acceptor in two. In all twenty it spent its ballast and went on.
An exhausted node takes blocks again once a trim could free it, and must write all that it missed before it learns of that trim. Nothing bounds those writes but the last quarter of the reserve and the ballast.

An exhausted acceptor writes about 120 KB a second, so its ballast lasts some 15 s, and the trim usually comes within five. A wrong guess was that bodies which ride in blocks fill the disk.

The test failed in two runs of CI, and in one by hand of about forty. In that one no trim came for 15 s, and two acceptors then had no room to start.
A trace of another late trim showed why. After the outage the nodes differed on whose turn it was for one of the oldest segments. No one began it for 16 s, which was four times what the backlog's other segments took.
The oldest missing segment now gets twice that time, and not four times, once it has waited 30 s. That was not enough: 2 runs of 34 still failed.

Blocks that are synced one by one took about 8 KB each, and 790 that came together took 370 KB. So an exhausted node now takes blocks for only one second in four, which should make its ballast last about three times as long.
That was reasoned and not measured. Twenty runs of twenty then passed, which is too few to prove the cure.

A node still has to write the missed blocks first. To learn of a trim, or take a snapshot, before that was not built.
