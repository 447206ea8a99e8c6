# A Python follower skipped the first orders of a new era

**How it showed.** A restore took the log back by three entries. A running follower heard nothing until the log had regained its length.
`NewEra.position` was then its own position, so going on from there skipped the new orders below it. Any node could also replay a lost entry to it.

**Cause.** The follower looked at eras only in the entries that it was given.

**Fix.** It asks for a head when it starts and whenever the log is quiet. `NewEra.position` is where the loss begins, or 0 if it cannot tell, and `NewEra.era`
names the era. An earlier era's block needs a descent from the latest era, as [in Go](../recovery/bug-abandoned-branch-replayed.md).

**Test.** `test_a_follower_is_told_of_a_restore_that_took_the_log_below_it`.

**Cost.** One more call for each quiet spell, and for each page of an earlier era.
