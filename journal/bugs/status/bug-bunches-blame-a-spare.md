# Across long round trips, the status advised shutting out an honest spare

**Found** by [an independent check](../../checks/promise-check-7.md), in `outside/run 709 far-apart`.

**Cause.** A spare that is watched as a stand-in answers about 20 heartbeats a second for each acceptor that it might replace: up to 96 in that scenario, where the limit is 1,000.
On that network its control lane stalled for 3 to 4 s at a time, and then brought up to 330 frames at once. A key may spend only 250 at once.
[The allowance after a silence](bug-pause-blames-a-spare.md) did not apply, because the spare's gossip went on in another lane. Nor did it cover a lane that trickles, or a key's first connection.

**Fix.** A key is named for its messages only if it has also sent over a quarter of its limit for some time (`internal/peer/budget/bunches.go`).
It can save up 20 s of that share, and starts with 3 s. It is held to its rate as before.

**Test.** `TestASpareWhoseFramesComeInBunchesIsNotNamed`, which fails without the fix. With real processes, two acceptors named the spare in one of two runs before the fix. None did in three runs after it.

**Cost.** A node that begins to flood is named up to 7 s later, and a new one within a second. One that sends short bursts, and keeps under a quarter of its limit, is held back but not named.

**Not covered.** By reckoning, a spare that is watched for more than eleven acceptors at once sends over that quarter. It could still be named after a stall.
