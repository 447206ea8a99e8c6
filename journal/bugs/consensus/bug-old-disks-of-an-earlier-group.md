# A minority of old disks forked a log whose members had changed

**Found by** an independent check of the core (X01 and X02).

**How it showed.** A log had grown from three acceptors to seven. The three founders' data folders were restored from before that, and heard none of the others for a few seconds.
They elected a leader, and two acknowledged orders got one position. Three released machines that were started from backups did the same with no link cut, and halted the live log.

**Cause.** [Every seat's recalled answer counts as a quorum](../../design/old-disks-wait.md), because a minority of old disks cannot be every seat.
That holds within one group. A minority of today's group can be all of an earlier one, and nothing on those disks says that their group has ended.

**Options.**

| Option | Result |
|---|---|
| Ask the other nodes first | Under a cut the founders hear no one, and that looks just like a general restart before the log grew. Reasoned |
| Require a vouch after every general restart | Safe, but breaks promise 31: a power cut would always need a person |
| **Keep a note outside `data_dir`** | The runbook restores only `data_dir`, and the key already lives outside it |

**Fix.** A node that may have a seat writes the file `reached` beside its configuration, whenever it has durably committed a round with other acceptors or matchmakers.
While its data is older than that round, it signs no match, stop or promise. It still catches up from any peer, with or without a leader. A later era overrides the note.

**Cost.** One small synced file at each change of members. If every node is restored from before such a change, the log needs a recovery, where it used to fork in silence.

**Test.** `TestAFounderRestoredFromBeforeTheLogGrewOpensNoRound`, in `internal/lab/e2e`.

## Machines that are restored whole

The note was no help if it went back too, or could not be written, as in a Kubernetes secret.

| Option | Result |
|---|---|
| Wait for the spares that the old disk knows of | A dead spare would stop a general restart, and nodes that were enrolled later are unknown |
| Distrust a disk that has long been idle | A long power cut would need a person, and a young backup would still fork |
| Compare a file's inode, or its time of change | Inodes are used again, and `chown` moves that time, so plain restarts would wait |
| A copy answers no candidate | One restored machine and a power cut would then need a vouch |
| **A file holds its own time of birth** | No program can set that time on Linux, and nothing but making the file moves it |

**Fix.** The note is also kept beside `data_dir`. Beside each note is a `birthmark`, and one more is inside `data_dir`.
If any is a copy, and none beside a note is an original, the node stands for no election until it has a new seat. So a group of copies opens no round.

**Cost.** If every acceptor is moved at once by copying, the log waits until an operator deletes one birthmark, as each node's log says. `kestrel dev up` and `node recover` do that themselves where nothing newer can exist.

**Tests.** `TestAFounderWhoseEveryFileIsRestoredOpensNoRound`, `TestAFounderThatKeepsNothingBesideItsSettingsOpensNoRound`.

An independent check got round the first version (BM02), which kept no birthmark inside `data_dir`. A founder was set up anew from its key, with only its data restored, and so had none to judge.
`TestAFounderThatIsSetUpAnewOnRestoredDataOpensNoRound` shows that. For the same reason a node with an empty folder makes none until it has followed the log.

## A true disk that leads the copies

A founder was off while all three were replaced. It then started beside copies of the other two, was elected, and acknowledged an append. That was first reasoned, and then shown on real processes.

**Fix.** A copy backs no election either. Most acceptors took part in the change, so any majority of true disks knows of it. A copy still matches and promises, so a power cut with a minority of copies needs no person.
In a group of two each took part, so there a copy still backs the other.

**Cost.** If half the acceptors or more are moved at once by copying, the operator must delete birthmarks until most have none that is a copy. One used to be enough.
So too if a moved node has no seat yet, and the others that are up are no majority. After a general restart beside a copy, the election may wait 2 s.

**Tests.** `TestATrueDiskThatMissedAChangeDoesNotLeadTheCopiesOfItsGroup`, `TestNodesThatWereMovedDuringAPowerCutNeedNoPerson`.

## What is left

This now holds only of a log with no store: [the stores witness the groups](../../design/stores-witness-the-groups.md).

An image of the disk: `TestKnownBugAnEarlierGroupOfDiskImagesForksTheLog`. Take a log of three founders that all lose power, and start again. Promise 31 says that it goes on with no person.
Take another, whose founders' disks were imaged at that moment, and are put back after the log has grown, while they hear no newer node.
Every bit that the founders can read is the same in both, and the clock can be too. So whatever goes on in the first forks the second.
That assumes nothing of messages or formats, so no protocol version can close it. It would take a witness outside the group at every general restart, or a counter in hardware.

The same holds where there is no birthmark to judge: a backup made before the node ran this release. A file system that keeps no time of birth [has a stamp](bug-copies-with-no-time-of-birth.md).

It holds too for copies of the founders' folders from before their first start (BM02), as real processes showed: `TestKnownBugCopiesFromBeforeTheFirstStartForkTheLog`.
Such a folder may rightly be copied into place once, and its second copy is the same as its first. So a rule that stops the second makes the first wait for a person.
`node init` could do that, by making a birthmark. That was [built, and not kept](#a-birthmark-from-node-init): a log whose folders are made in one place and installed in another then fails to begin.
The deployment guide has such a flow. In Kubernetes the settings go into a secret, and the data folder is moved to a volume before the first start, so each birthmark would be a copy, on every founder.
A mark that also held its path or its host's name could tell most moves from a restore. That is a new stored format, and would still pass a copy that is put back on that volume.

By reading, a leader of the earlier group whose process has been paused since before the change can still seat the copies, since it needs no election.

## A birthmark from `node init`

`InitNode` was changed to make a birthmark beside the settings, and one in `data_dir`. A sole founder was then run alone for 15 s as a real process, once in each case.

| The founder's folder | Without the change | With it |
|---|---|---|
| First start, where it was made | certifies a round | certifies a round |
| A copy from before the first start, put back after the log grew to three | certifies a round: the bug | waits, and says that its files are copies |
| First start, after it was moved by `cp -a` | certifies a round | waits in the same way |

So it stops the fork, and stops a sound first start too, until an operator deletes the birthmarks. The change was undone, since it breaks the deployment guide's flow.

## A person's word at the first start

A founder that has no store and has never run was then made to wait, as a copy does (`e448590b`). That needs no file from `node init`, so a moved folder is no different from any other.
But `kestrel dev up` with three acceptors then had no leader after 20 s, and nor could any other new log with no store begin unattended. A script that gave the word at each start would give it for a copy too. The change was removed.
