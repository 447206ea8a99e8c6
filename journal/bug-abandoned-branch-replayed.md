# After a recovery, clients took the abandoned branch for the log, or were told too little

**How it showed.** A fork within one round was recovered on its longer branch.

- A corrupt node replayed the shorter branch to a new client's fresh read. No error followed, and honest nodes then confirmed nothing for that profile.
- A running client of the shorter branch was told that only entries from the base's end were lost.
- With no fork: a client that had missed two restores and an anchor reported one, or named the second restore's position as the start of the loss.

**Cause.** A block counted as given up only if it lay beyond a recovery's base, and a fork of an earlier era raises no alarm.
The client also heeded only the latest recovery, and an anchor hides the earlier ones for a while.

**Fix.** The Go client, and a node that passes on another's answer, believe an earlier era's block only with a descent from the latest era
(`kept.Ancestors`). They ask for it with the `Head` call, and a node that lacks the headers fetches them from its peers or the archive.
A running client has its own head proved so before it says where the loss begins. Which of two rival blocks was kept is settled by a descent too.
Each recovery is heeded when it is learnt, and `EraError.From` is 0 if the client cannot tell.

**Tests.** `client/era_test.go`, `client/era_internal_test.go` and `TestANodePassesOnNoBlockOfTheBranchThatARecoveryAbandoned`.

**Cost.** One more call for each page, or lookup, that has blocks of an earlier era. With one era there is none. If no node and no archive
has the headers of a descent, those entries cannot be read.

A recovery with no proof to carry is marked as following a fork all the same, if a kept node was halted, the archive shows another branch, or the proof is too long
(`TestARecoveryWithNoProofSaysThatItsSurvivorsShowAFork`). Readers then treat it as any recovered fork. To refuse instead would stop the log if no one can be blamed.

**What is left.** If `consortium recover` is given no proof, and nothing that it reads shows the fork, a client of a *longer* branch of the same round cannot tell it from a plain restore.
It is told that it lost blocks, but from the base's end. So give `consortium recover` the `--proof`. `orphans` is right either way.
(`TestKnownBugARecoveryWithoutTheForksProofUnderstatesTheLoss`.)
One attempt had the client say that it cannot tell, unless its lost block names the base by a hash. That ends the wrong answer, but a client keeps few headers,
so ordinary restores then gave no position either, and `TestAnOldBackupBeginsANewEra` failed. It was not kept.
