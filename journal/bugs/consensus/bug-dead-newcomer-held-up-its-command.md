# A dead newcomer held up the other swaps of its command for an hour

**Found by** [a check of stalls](../../checks/check-stalls.md) (K108).

**How it showed.** Of `replace n1=n6 n2=n7`, with n6 down, neither swap was made. And a command that waited behind another's dead newcomer exited 75 after 10 s, before the lapse at 15.

**Cause.** Only a change from another block counted as being held up. The member commands had the same default timeout as a read.

**Fix.** A newcomer that is silent for 15 s lapses while any other swap is ready. One that is catching up still has its hour. Member commands wait 30 s for progress.

**Cost.** A command can be made in part, after 15 s in place of an hour. It then fails, and names the newcomer.

**Tests.** `TestADeadNewcomerDoesNotHoldUpTheOtherSwapsOfItsCommand`.
