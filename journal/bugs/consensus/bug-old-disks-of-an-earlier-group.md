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

**Left.** The note cannot help if it goes back too, as in an image of the whole machine, or if it cannot be written, as in a Kubernetes secret. The node logs an error in the second case.
For the first, nothing but hardware or a person could tell the node that time has passed.

**Test.** `TestAFounderRestoredFromBeforeTheLogGrewOpensNoRound`, in `internal/lab/e2e`.
