# A replica's own packs filled its disk

A replica stores each pack that it signs, so that it need not fetch it back. That write alone asked the gauge for no room.
While a store was away and most acceptors still had room, the hospital went on writing, and the disk filled to its last byte. The node restarted, spent its ballast, and then could not start at all.

`TestAMinorityOfFullDisksRefusesNothing` had staged this since it was written, and passed, because the status took no notice of a dead replica. Once a hospital with no node made the status unhealthy, it failed in CI, and in three of the first four runs by hand to end.

The pack is now stored only if the gauge allows a new body. Otherwise it is fetched like any other, once there is room. Eight runs of eight then passed.

## What is left

In each of those eight, on disks of 32 MB, a node still ran out of room once while it wrote blocks. It started again by itself. That was not traced.
