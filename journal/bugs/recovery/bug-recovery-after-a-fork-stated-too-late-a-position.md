# After a fork, a recovery stated too late a position for what may be lost

**How it showed.** An independent tester forked a log at position 10, and kept the longer branch. The command was given the proof, and said that entries from position 60 on may be lost.
Entries 10 to 29 were. That broke promise 42. Clients were warned rightly.

**Cause.** The command stated the end of the base, whatever it knew of a second branch.

**Fix.** If it has a proof, or the survivors show a second branch, it states position 0 and says why. That is just when the recovery tells clients that the log forked.

**Test.** `TestARecoveryTellsItsCallerOfAFork` and `TestARecoveryAfterAForkSaysThatAnyEntryMayBeLost`. The tester's script now gets 0.

**Cost.** The position is cautious. One proof need not show the earliest parting, so only `kestrel orphans` tells which entries are lost.
