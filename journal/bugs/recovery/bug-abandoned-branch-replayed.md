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

**A fork that the recovery's signer never saw.** A client of a *longer* branch of the same round took that for a plain restore, and said that the loss began at the base's end.
One attempt had the client say that it cannot tell, unless its lost block names the base by a hash. Ordinary restores then gave no position either, and it was not kept.

Now a running client remembers up to 256 of its heads (`client/trail.go`), and has a node prove the highest that is not above the base. `EraError.From` is no higher than that proof
reaches, or than the first position that the client verified. Where the proof stops short of the base, the error says so, and from which position a fork may have lost entries.
The tests are `TestARunningClientTellsARestoreFromAForkThatNoOneSaw` and `TestARecoveryWithoutTheForksProofDoesNotUnderstateTheLoss`.
The Python follower had the same fault, and keeps such a trail too (`python/tests/test_eras.py`).
It costs one call, and about 100 KB. After a plain restore `From` may now be lower than the base's end, and is usually 0 for what an earlier process verified.

An independent check found that the trail kept nothing between its first head and its last 600 or so. After a plain restore that lost more blocks than that, a follower was sent back to its start.
Now no gap is longer than half of what lies above it (`TestATrailHasAHeadNearAnyBase`, and its like in Python).
Another saw those tests, and the Python follower's, fail without their fixes. It found that the Python follower does not link its blocks, so one that had passed from one branch to the other was told that nothing was lost.
Each block of its trail is now proved, at up to 256 calls (`test_a_follower_that_passed_from_one_branch_to_the_other_is_sent_back`, with faked proofs). A block that the trail had dropped was still missed, until the follower [linked each page to the last](../client/bug-python-follower-did-not-link.md).

`Client.Survived` still took such a recovery's word, and the HL7 bridge moved its cursor into the new era on that. That is [now fixed](../hl7/bug-bridge-believed-a-recovery.md), but not for a page's `era_from`.
So give `consortium recover` the `--proof`. `orphans` is right either way.
