# A scoped Python follower stayed at a slow replica

**Found by** an independent check of the clients (C15).

**How it showed.** At 15 KB a second it got no entry for over 45 s, with three sound acceptors in reach.

**Cause.** It left a node only when one page took 15 s. Scoped pages are small, so each came in time.

**Fix.** If it is behind, and a page takes over a second, it takes the next from another node. It leaves the first if the other is twice as fast, and otherwise does not compare again for a minute.

**Cost.** It tries the slow node again every 10 s.

**Test.** `test_a_follower_that_is_behind_leaves_a_slow_node`.
