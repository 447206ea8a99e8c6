# Two limits of the last resort that are still open

Neither has a fix yet. Each has a test that is expected to fail.

- **It needs room for a second copy** of a folder that it sets aside, and a plan carries at most 4 GiB, in memory (`TestKnownBugARecoveryNeedsRoomForASecondCopy`).
  Running out of room is now safe to repeat. Hard links were considered and not tried: a node reuses the files of dropped segments, and would write over the old folder's.
- **A member that a fork halted stays halted** after the recovery, even on the kept branch, until `kestrel node recover` is run on it ([since fixed](bug-halted-member-stayed-halted.md)).
  [finding-forks.md](../../design/finding-forks.md) has the reasons. To lift the alarm as a latecomer does would not be safe: a member that has missed the recovery still has its old seat,
  and a majority of those could commit in the old era before they had caught up.
