# A hung disk counted as a seat

**How it showed.** On a light log, two of five acceptors' disks stopped finishing syncs. After 40 s the status said "routine work", "can take 2 more failures"
and "Wait". No spare stepped in, and the next restart stopped the log.

**Cause.** A disk was judged only by its backlog, and a light log never reaches 96 MiB. The node went on committing in memory, so it seemed to keep up.
And the count of failures in hand ignored even a node that did call itself unfit.

**Fix.** Each journal knows how long its present sync has taken. After 5 s the node is unfit, and says why. An unfit seat is not counted, is named as a
problem that is not routine, hands over the lead, and is failed in the eyes of self-healing. All of that ends with the sync.

**Tests.** The simulator's disks can hang now. `TestASeatWhoseDiskHangsDoesNotCount` and `TestASpareTakesTheSeatOfAHungDisk` in `internal/lab/sim`, and
`TestAStoreSaysHowLongItsSyncHasTaken` in `internal/store/blockstore`.

**Cost.** A disk that takes over 5 s for one sync costs its node the lead. For the first 5 s of a hang the status says that the node is late, and still counts it.

**An independent check** found another seat that counted and could not vote: one that is heard, and hears nothing. The status was healthy, with no problem and a failure in hand.
A member that has answered no heartbeat of the leader for 5 s is now not counted, and is named (`TestASeatThatHearsNothingDoesNotCount`). This changes only the status.
