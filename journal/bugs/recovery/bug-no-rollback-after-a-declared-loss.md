# No node could go back to 0a5b7b2 after a declared loss

**Found by** an independent check of the operator's tools (E54).

**How it showed.** A log at protocol 7 was recovered with `--declare-lost`. A node that then went back to `0a5b7b2` refused the era's first block, and never voted.

**Cause.** That release does not know a recovery's write-off, and a start replayed the block that holds it.

**Fix, for a log with an archive.** [A checkpoint](bug-restore-stopped-at-a-declared-loss.md) follows the first block of such an era, so no start replays that block.

**Undone for a log with none.** The checkpoint made the check's script pass. But a second check (F53) then replaced every acceptor with a node of `0a5b7b2`.
Those started from the checkpoint, took the sound blocks below the hole for discarded, and released their only holders. So at protocol 7 such a log gets no early checkpoint.

**Not chosen.** That release accepts only a trim there, which [writes off every earlier entry](bug-declared-loss-wrote-off-sound-entries.md).

**Tests.** No node goes back to `0a5b7b2` any more, so the checkpoint and its tests are gone. `TestANodeRestartsInAnEraThatDeclaredALoss` replays that block instead.

## The same loss after an ordinary checkpoint

With 1,100 appends before the replacement, the second check's script lost both of its sound entries again, on real processes.

**Fix.** While acceptors owe sound blocks below `KeepFrom` at protocol 7, nodes of this release find a request void if it gives a role to a member that has not signed that it has protocol 8.
That is no rule of a block's validity, so no protocol changes. The script's replacement is now refused, and says to upgrade the spare.

**Not chosen.** A guard on the release: its witnesses are the acceptors that stay, which are the old nodes.

**Cost.** Such a spare must be upgraded and started before it can be seated.

**Test.** `TestNoEarlierReleaseIsSeatedWhileAcceptorsOweBlocksBelowADeclaredLoss`.

## What is left

Self-healing passes over such a spare too (`TestSelfHealingPassesOverASpareThatWouldDiscardBlocksBelowADeclaredLoss`).
An acceptor that goes back to `0a5b7b2` is stuck until a checkpoint. By the code it can then cause the same loss:
`TestKnownBugALossIsDeclaredInAFormThatTheLastReleaseDoesNotKnow`. Only a change of format or protocol can keep an old program from its own folder, such as a recovery that also switches the log to 8.
