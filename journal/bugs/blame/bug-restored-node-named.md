# A node that was restored from a backup was named with no fork

**How it showed.** An honest node was restored from a snapshot, as the runbook says. Offline, another node put two of its answers into quorums of a group that it
padded with five made-up keys. `kestrel verify` accepted that as a proof of lost state, and honest nodes stored it.

**Cause.** A proof of lost state needed no real group, no charter and no fork. Nor did one of a wrong vouch need a fork.

**Fix.** Both now hold two commits that conflict, with their charters (rule P4, `ledger/fork.go`, and the Python verifier). The quorums must be those charters' own, and one must be on only
one side of the fork. So a real fork elsewhere does not serve, and nor do answers from before it. The auditor names no one for either offence without such a fork.

**Tests.** The vectors `lost-state-without-fork`, `-among-made-up-keys`, `-beside-a-fork`, `-before-a-fork`, `-on-one-branch`, and two for a wrong vouch.
`TestOldDisksAreNotNamedUntilTheLogForks` in `audit`.

**Cost.** A change of format. Such a proof is as large as two receipts, where it was 2 KB. A recovery leaves out one of over 256 KiB.

**Found by an independent check.** A verdict with a long proof of lost state was too large to report, so a liar in the same verdict kept its key. The lies now go first, in a request of their own
(`TestALongProofOfLostStateDoesNotShieldALiar` in `client`). The tests of flipped bits sampled a fork's charters, and flip them as before again.

**A bug of that fix.** The fork needed a certificate of the dropped side from the fork's own era. If the log was recovered on that side, and the evidence had only a later receipt from it,
old disks that had forgotten a booking were not named. P4 now also takes a recovery's base as the dropped block, in both verifiers. That costs a change of rule, and of no encoding.
The tests are `TestAReceiptFromAfterARecoveryNamesTheOldDisks`, and the vectors `lost-state-before-a-recovery` and `lost-state-before-a-restore`.

An independent check then had two old disks forget a booking, with no harm, in the era *after* a fork. A proof named them for that earlier fork: on the dropped side by the new rule, and on the kept side by the old one too.
A quorum of a later era than the fork is now not parting, in both verifiers. The vectors are `lost-state-in-an-era-after-the-dropped-side` and `lost-state-in-an-era-after-the-kept-side`.

If the fork came of hidden *votes*, those two receipts still named no one, which is [now fixed](../recovery/bug-recovery-lacked-the-votes.md).

## What cannot be closed

**A restored or rotted disk that helps to fork the log.** That now takes more false answers in one quorum than the margin, or a wrong vouch. Take a fork in which A was restored and B
only pretends to be. Swap their parts, and every signed byte is the same, since a liar can run the honest program on a copy of its own old disk. An auditor must name
the liar in both stories, and so names the honest node in each. So [promises](../../../docs/reference/promises.md) 17 (a liar is named) and 19 (no honest node is) cannot both hold of such a fork, whatever the auditor does.
Nor can the fork be ruled out. The other nodes see what they would see if both disks were sound and the silent node dead, and there promise 31 makes them go on unaided
([the argument](../consensus/bug-slow-true-disk.md#why-no-fix-is-possible-for-a-true-disk-that-is-silent)). To name neither would let two liars fork the log with no proof. So the verdict names both, says that it cannot tell, and convicts neither.
`TestKnownBugAForkNamesARestoredNodeBesideTheLiar` shows it. An empty disk signs for no old seat, and is never named. A step in the runbook
that forgets the old seats would make a restore the same, but only for those who know that they have restored.

**A machine that is resumed twice from one image of its memory.** Both copies have one key and one seat, and neither knows of the other. What they sign is what
one liar would sign, since a liar can copy its own process. So a rule that spares them spares that liar, and breaks promise 17.
Nor can the node find out by itself. Resume the image once, with its disk and clock as they were, after a first copy that (1) never ran, or (2) ran and signed a block.
The process sees the same in both. In the first it is a sound leader and signs its next block, so it does in the second.
Only something outside the image, asked before every signature, could stop it: a counter in hardware, a hypervisor's generation id, or a quorum of other nodes.
Kestrel assumes neither device, and none was at hand to test on. The quorum would be a second consensus under the first, with a round trip before every vote. It was not tried.
`TestKnownBugAProcessThatIsResumedTwiceIsConvicted` shows it.

**An independent check** finds the first argument valid, and the second only where the two copies fork the log, since promise 17 asks for no name without a fork.
That test has no fork. To convict only with one would spare such a machine, and also a liar whose fork has failed. That is a choice, and no impossibility.

**An attempt to convict only with a fork.** The auditor and the nodes were made to drop every proof while they knew of no fork. That keeps promises 17 and 36, which speak only of forks. It was not kept:

- It closes only half of the bug. Where the two copies do fork the log, 17 requires a name, and the only contradiction is that machine's.
- A liar whose fork has failed, or is not yet known, is then neither named nor barred, and may try until one holds. So it spares an operator's error at the price of patients' orders.
  `TestLieThatCausedNoForkIsStillProved` and `TestProofWithoutForkBarsTheLiarAndHaltsNothing` failed for that reason, and two tests of framing because their liar went unnamed.
- Barring is the right treatment for both copies too: until one is stopped, they can fork the log at any block.

A verdict cannot treat the two apart, since they sign the same bytes. So promise 19 holds of such a machine only if a liar with the same signatures goes free.

A second independent check read the rule on eras in both verifiers, and ran their vectors. It found no difference, and no culprit that escapes: the quorums that contradict are those of the charter that drops the block, or earlier ones.
