# A second recovery ignored the first

**How it showed.** A log was restored from a stale disk at position 5, and went on. Run again from a better disk, the last resort said that only entries from 15 were at risk,
and replaced 5 to 8. Signed again after `--new-root`, the era kept entries that the root certificate's own recovery gave up, so they could not be read.
And once `recovery-1` was deleted, as a file of patient data will be, era 1 could be signed a second time.

**Cause.** The registrar read only the names of its earlier plans.

**Fix.** Each recovery is first recorded in `consortium/eras/`, with no patient data. A later one

- takes an era above all of those, and above any that a survivor has been in;
- refuses a base that one of them gave up;
- treats a folder as given up if another folder is in such an era, even before its first commit;
- repeats the revocations of the eras that it goes back behind.

A refusal alone would give up surviving entries for one mistaken command. So `--unused ERA` lets the operator say that nobody was given that era.
It is refused if a survivor shows otherwise, and it needs a new root if the root certificate carries that era. The old root key is also no longer deleted if renaming it fails.

**Tests.** `TestASecondRecoveryKnowsOfTheFirst` and `TestAnEraThatNobodyHasSeenCanBeSignedAgain`.

**Cost.** One folder and one option. A false `--unused`, with no folder of that era given, cannot be caught.

**An independent check** found four faults in that.

- A recovery names only its base, so a *shorter* branch of a fork passed for a stale disk, and other entries took the kept positions with no word. The record now also has the hashes
  of up to 65,536 blocks below the base (2 MiB), and such a branch is refused (`TestASecondRecoveryTellsTheShorterBranchOfAForkFromAStaleDisk`).
  A base below those cannot be placed. To refuse it could refuse the only disk, so the command says that entries may be lost from position 0 (`TestSurvivorsBelowAnErasRecordAreNotTakenToBeOfItsBranch`).
  After a recovery from the archive alone, the hashes go back only as far as the plan's own blocks.
- Going back behind an era's base, the command said that no entry was known to be lost, and asked for no `--give-up` (`TestASecondRecoveryCountsWhatTheFirstKeptAsLost`).
- A folder that an era had given up was dropped whole, so one rotten block in the era's own folder took the log back, though the other had it. Such a folder now gives bodies,
  and blocks that hashes link to the kept branch (`TestAFolderThatWasGivenUpStillGivesWhatWasKept`, `TestAFolderThatWasGivenUpGivesNothingOfItsOwnBranch`).
- Rot in a record could change a revocation unnoticed (`TestRotInAnErasRecordLosesNoRevocation`).

It also added `TestTheOldRootKeyStaysIfItCannotBeRenamed`.
A second check found that rot in the record's hashes made a stale disk pass for another branch, with the advice to add `--unused`.
They now have a digest (`TestRotInAnErasRecordMakesNoStaleDiskPassForAnotherBranch`).

**A survivor that missed an era** and goes beyond its base was refused, though the log could go on from that base. `--back-to ERA` now does so. It is not the default, since a better disk
may instead mean that the era was never used. The survivor may have no certificate of just that block, so the era's record now ends with one; a record without it is refused as damaged.
`TestASurvivorThatMissedAnEraIsEnoughAlone`, `TestADiskThatMissedAnEraGoesBackToItsBase`. The survivors still need a checkpoint at or below that base, or every block from the first.
