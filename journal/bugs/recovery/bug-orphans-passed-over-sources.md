# `kestrel orphans` passed over sources in silence

**How it showed.** An independent tester of the operator's tools gave it a folder with a link to a data folder, and then an archive. Both times it said "These sources hold no orphans".
The tester also found that a recovery without `--archive` did not mention the log's archive, which held 50 orders that it gave up.

**Cause.** The walk ignored all but real folders and `.json` files. The recovery never asked whether the membership had an archive.

**Fix.** A link to a folder is followed if it is named as a source, and is otherwise an error. So is any folder with no data folder and no receipt, such as an empty mount point or an archive.
Other files are named as passed over. A recovery, and its dry run, say in capitals that the archive was left out, and what to do.
It does not refuse, since the archive may be lost, or hold the other branch of a fork.

**Tests.** `TestOrphansPassesOverNoSourceInSilence` and `TestARecoverySaysThatTheArchiveWasLeftOut`.

**Cost.** An empty folder must be left out of the sources.

## What only the archive had

**How it showed.** If an operator went on despite that warning, no tool listed the entries that only the archive had.

**Cause.** They were still there: no node deletes or overwrites a segment, and a new era's have other names. But every reader passes over what a recovery has given up, and `kestrel orphans` took no archive.

**Fix.** It takes the archive's URL. It verifies every segment of the earlier eras, on any branch, and lists the entries of the blocks that do not lead to the base.
That includes a segment of which only the bodies are left. It names the heights that it could not read, and then exits 1.

**Tests.** `TestWhatARecoveryWithoutTheArchiveGivesUpIsListed`, `TestOrphansAreFoundOnTheArchivesBranchBelowTheBase`, `TestOrphansNamesWhatTheArchiveHasLost` and `TestOrphansSaysThatAGapCutsOffOldBlocks`.
`TestOrphansListsWhatOnlyTheArchiveHad` does it on real nodes, after the new era has archived blocks of its own.

**An independent tester** found that with `--genesis` a segment lost from the middle of the archive left a hole in the list, with exit code 0. Heights were doubted only above a later era's base.
They now are from the era's own start, where nothing is known to be kept (`TestAListOfALogThatCannotGoOnNamesALostSegment`).

**Cost.** It reads all the evidence of the earlier eras, which takes long in an old archive. A store that expires objects deletes these too, in their time.
