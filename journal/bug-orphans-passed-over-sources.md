# `kestrel orphans` passed over sources in silence

**How it showed.** An independent tester of the operator's tools gave it a folder with a link to a data folder, and then an archive. Both times it said "These sources hold no orphans".
The tester also found that a recovery without `--archive` did not mention the log's archive, which held 50 orders that it gave up.

**Cause.** The walk ignored all but real folders and `.json` files. The recovery never asked whether the membership had an archive.

**Fix.** A link to a folder is followed if it is named as a source, and is otherwise an error. So is any folder with no data folder and no receipt, such as an empty mount point or an archive.
Other files are named as passed over. A recovery, and its dry run, say in capitals that the archive was left out, and what to do.
It does not refuse, since the archive may be lost, or hold the other branch of a fork.

**Tests.** `TestOrphansPassesOverNoSourceInSilence` and `TestARecoverySaysThatTheArchiveWasLeftOut`.

**Cost.** An empty folder must be left out of the sources. If an operator goes on despite the warning, no tool lists what only the archive had: `TestKnownBugWhatARecoveryWithoutTheArchiveGivesUpIsListedByNoTool`.
