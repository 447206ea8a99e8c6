# A scoped Python follower got one order 301 times

**Found by** an independent check of the clients (C06).

**How it showed.** Passing an old restore, it got `NewEra` 301 times, each with a position that was too low.

**Cause.** `follow` counted receipts for its position, and a scoped key is not given every entry.

**Fix.** It takes the position from each receipt.

**Cost.** None.

**Test.** `test_a_follower_is_told_where_to_go_on_after_an_old_restore`.
