# A gap in the archive passed for the end of the log

**How it showed.** With every disk and one object of bodies lost, a restore gave up 800 entries that had survived, and said `known_lost: 0`.
`--give-up` did not refuse, and `--declare-lost` did nothing. `kestrel archive read` exited with 0 before blocks that it could not verify.

**Cause.** Only data folders set the top that `--give-up` compares with. A restore read whole segments or nothing. The archive's end was the last block that could be verified, whatever lay above.

**Fix.** The archive's furthest block counts towards the top. Where bodies are lost, a restore reads the outlines, so folders can supply the bodies and `--declare-lost` can go on.
`Reader.Above` looks beyond the last sound block. Certified outlines there raise the top. Evidence that cannot be verified is an error that names the object:
`archive read` fails after it has printed all that is sound, and a restore refuses unless it is given `--declare-lost`.

**Tests.** `TestARestoreKnowsHowMuchAHoleInTheArchiveCosts`, `TestDeclaringArchivedBodiesLostKeepsTheRest`, `TestARestoreDoesNotTakeWhatItCannotVerifyForTheEnd`,
`TestDamageAboveTheLastSoundBlockIsNotTheEnd`, `TestAnArchiveIsReadWithNoClusterAndNeverPastDamage`.

A restore after a recovered fork once took an abandoned segment for the end too. That was gone before this fix, and `TestARestoreAfterARecoveredForkKeepsTheWholeLog` keeps it so.

**Cost.** A corrupt node can make `archive read` exit with 1 at the end, and make a restore need `--declare-lost`, until its object is removed.
So can a crash of every node between the last two objects of an upload, for `archive read`. If the last segments vanish whole, nothing shows that they were there.

**An independent check** found four more ways, which are fixed:

- Last objects that were cut short, as by an interrupted copy, were not listed at all, and rotten outlines with no evidence were no sign. Both passed for the end. `Reader.Above` now names them (`TestDamageAboveTheLastSoundBlockIsNotTheEnd`).
- A restore took a snapshot that the store failed to give for a lost one. It went back to the first old hole, and said that the rest had not survived. An outage is now an error.
  So is a withheld snapshot that would have kept more, unless it is declared lost (`TestARestoreGivesUpNothingBecauseASnapshotCannotBeRead`).
- A restore said nothing of holes below `KeepFrom`. It now lists them, newest first and for up to a minute, and says where it stopped (`TestARestoreNamesTheOldBlocksThatNoSurvivorHas`).
- With `--declare-lost`, which `kestrel dev restore` adds by itself, it said nothing of an object above the end that it could not verify. It now names it (`TestARestoreTellsOfAllThatItHasFoundMissing`).

**Rot in old blocks.** A restore only listed the blocks below `KeepFrom`, so rot there passed for sound. It now spends what the listing leaves of its minute on reading and verifying them, newest first.
It names those that are not sound. If the time ends, or the store fails or withholds an object, it says which blocks it has not read (`unread_through_height`), and goes on.
The tests are `TestARestoreNoticesRotInOldBlocks` and `TestOldBlocksThatThereWasNoTimeToReadPassForNeitherSoundNorLost`.
The cost is that a restore from a large archive, and its dry run, now take that whole minute, while the log is down. Rot beyond it is still found only by `kestrel archive read` and the acceptors' scrub.
