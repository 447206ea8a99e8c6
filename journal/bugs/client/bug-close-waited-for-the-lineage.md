# Closing a client waited for a hung disk, on a log with an anchor

**How it showed.** An independent tester of the fixes delayed each sync by 40 s. `kestrel append --timeout 10s` had its position after 2 s, and had not ended after 60. That broke promise 49.

**The cause.** `Close` waited for the two goroutines that save charters, and their syncs have no bound. One had been added for [the copy of older charters](../blame/bug-two-readers-across-an-anchor.md). The other had the same fault whenever 16 charters were unsaved.

**The fix** is in `client/client.go`. `Close` waits 8 s for them, while it confirms and saves the commits, which may take as long. A save that is cut short harms no earlier one, and the next client fetches those charters again.

**The test.** `TestCloseGivesUpOnChartersThatTheDiskDoesNotTake` in `client` hung before. The tester's script now passes.

**The cost.** On such a disk a goroutine outlives `Close`, and holds the folder's lock until its sync returns.
