# Three limits of the last resort that are still open

None of these has a fix yet. Each has a test that is expected to fail.

- **It needs room for a second copy** of a folder that it sets aside, and a plan carries at most 4 GiB, in memory (`TestKnownBugARecoveryNeedsRoomForASecondCopy`).
  Running out of room is now safe to repeat. Hard links were considered and not tried: a node reuses the files of dropped segments, and would write over the old folder's.
- **A lost mark gives a recovery's seat twice** (`TestKnownBugALostMarkGivesASeatTwice`). With its disk and the mark both gone, nothing on a node shows that it had the seat.
  The nodes would have to draw their seats before the era is signed, which is one more round between the registrar and each hospital.
  No change to `node recover` alone can mend it: the plan, the key and the empty disk are the same both times, and the first time it must give the seat. To ask the other nodes
  would help only while they can be reached, which is when the second seat does no harm. To go by the age of the key's file would refuse a machine that was rebuilt for the recovery.
- **A member that a fork halted stays halted** after the recovery, even on the kept branch, until `kestrel node recover` is run on it (`TestKnownBugAHaltedMemberOnTheKeptBranchStaysHalted`).
  [finding-forks.md](finding-forks.md) has the reasons.
