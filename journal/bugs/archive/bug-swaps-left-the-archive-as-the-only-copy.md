# Routine swaps left the archive as the only copy

**Who found it.** An independent check of storage (S10). It had been noted as a limit.

**How it showed.** Three acceptors with a retention far above the log's size were replaced one at a time, each after `Healthy`. The archive was then lost, and position 0 with it.

**Cause.** While the archive was sound, a newcomer that had not restocked could witness a release. Two such newcomers were a majority.

**Fix.** An acceptor witnesses a release only if it has at least its share of all that it retains, as far back as the leaver's copies go. A pack is on a majority of its round's seats, so a majority of such witnesses has every pack.
A share stops counting for rounds in which the node had no seat, and once the group has shrunk so far that a majority of it could miss every holder. While a leaver waits, restocking takes no rests.

**A failed attempt.** At first a witness waited for its whole retention, whatever the leaver had. `TestAnAgedLog` failed: there every acceptor is restocking, and the leaver has no more than they.
A leaver therefore says how far back its copies go, in the heartbeat's `Oldest`, which it did not use. One that is silent, or runs 0a5b7b2, is taken to have everything.

**Cost.** One swap among acceptors that have restocked waits for nothing new. Swaps or restarts that outrun restocking wait for it, so promise 69's 10 s is missed then. A restart counts, since the node takes a new seat.

Three acceptors with a retention of 8 MiB and a folder for the archive were replaced in turn, with no pause. Each row is one run, on two cores of a very busy machine.

| Seconds to release | First | Second | Third |
|---|--:|--:|--:|
| 3,000 blocks, 0a5b7b2 | 0.9 | 0.7 | 0.5 |
| 3,000 blocks, with the fix | 0.8 | 1.7 | 1.0 |
| 300,000 blocks, 0a5b7b2 | 0.3 | 1.1 | 0.9 |
| 300,000 blocks, with the fix | 0.9 | 5.2 | 9.5 |

The wait grows with the retention. The build with the fix also waited for records of access and sets of patients.

**Tests.** `TestQuickSwapsLeaveEveryRetainedEntryOnAnAcceptor` and `TestAShareCountsOnlyWhileAnyMajorityOfTheSeatsHasEveryPack`.
