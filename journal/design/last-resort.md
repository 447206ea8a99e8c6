# The last resort

**The problem.** An independent check left a cluster one whole disk of three and a full archive. Nothing could restart the log, because a recovery needed a
fork proof, and it was signed by the root key, which is online every day. Nearly all below was reasoned about, and then pinned by tests on real processes.

## Where the era begins

An acceptor holds about 4/7 of the newest packs, so the last disk usually has outlines whose bodies are gone.

| Option | For | Against |
|---|---|---|
| go back to the last block up to which every pack survives | the log is whole, and one number says what is lost | it gives up surviving entries after the first hole |
| keep every position, and declare the missing packs lost | it keeps the most | a reader of a patient's orders meets holes, for ever |

The default is the first. Seven acceptors were killed under about 4,000 entries a second of 4 KB, on one shared 32-core machine, and all but the survivors erased:

| Survivors | Acknowledged entries given up, over six to eight runs |
|---|---|
| one disk, no archive | 0 to 180 |
| the archive, with or without one disk | 1,100 to 1,700 |

With an archive, acceptors do not gather each other's packs, so one disk adds almost nothing to it. A second or third disk does: the command takes each body from wherever it is.

Going back needs the replicated state at the base, and a disk has only its latest snapshot, which may be above the hole. So the command tries each survivor's
snapshot, then the archive's, then genesis, and replays. We first took whatever that gave. But one rotten block from the first year would then silently give up ten years,
so it now refuses to go back more than ten minutes unless told.

The second option is `--declare-lost`. We meant to name each lost pack, which would have put a new case into gathering, custody, the archive's format and every reader.
Instead the recovery raises the height below which nothing is owed, as discarding does. That is coarser: what survives below it can be read for as long as some node keeps it, and no longer.

## Going back on a disk

The store never cuts anything off, and we did not want it to learn how. A folder that is ahead of the base is set aside, and the kept part is copied out of it, down the
chain of parent hashes. Without an archive that is the whole history, so it needs the time and the room. We have not tried it on a large disk.

## What the recovery key signs

The first recovery left the changes to the membership unsigned. It now signs their hash, and the era's first block must hold exactly those. The design also had it sign
the state's hash, but the base's hash already fixes the state. It always names the era's root key, even if that is unchanged, so one recovery is enough to check an anchor or a proof.

A new root key's certificate holds the recovery that named it. So nodes and clients need no new file or setting, and genesis never changes.

## Seats

The first recovery gave no seat to an empty disk, in case the node had taken that seat before and forgotten. After a disaster six of seven disks are empty.
The record now lives beside the node's key, which has to outlast the disk anyway.

## Clients

A running client ends with an error that names the era, since its writers' acknowledged entries may be gone. A new process that merely inherits commits from
before goes on, with a warning, and saves them. Failing once, as after a fork, would have stopped each hospital's first script after every restore.

## What the commands decide by themselves

The runbook gives the steps. These rules need nothing of an operator.

- **The branch.** The era goes on along the branch that the folders end on. With the archive alone, it is the branch on which the archive gets to the latest round, and then the highest. Its last blocks may be ones that a corrupt leader had certified and then dropped. If a charter, an object or the evidence shows that, the era says that the log forked.
- **Rot.** `consortium recover` reads back all the history that the log must keep, which takes long with no archive. A block that has rotted in every survivor is a hole. It reads around rot in an index, a certificate, or a charter that a journal still has, and rebuilds a lost `snapshot` from `chunks`. `node recover` reads its own history back too, and sets aside a folder with rot that can be read around.
- **Evidence.** It counts all that the evidence proves, but for what is shown to be of the other branch. It always reads the registrar's `lineage`, and each folder's `kept` and `alarm`, and keeps any pending block that they prove committed.
- **Running nodes.** It can tell that the old log runs only if it reaches the nodes, where they were enrolled or last known.
- **Earlier eras.** If the survivors end too far below an earlier era's base to tell their branch, it says that any entry may be lost. An era that only `--evidence` shows counts too, but its revocations are not known. A better disk that turns up after the era has begun holds orphans.
- **Clocks.** If a fast clock dated the last surviving block, `--give-up` counts from the last soundly dated one.
- **Folders.** If `data_dir` is a symbolic link, its target is renamed. The new folder shares `packs` by hard links. A missed node with only pending blocks more saves them, warns, and follows the era.
- **Orphans.** An entry at the same position in both eras is not listed. A receipt proves all earlier entries too. After `--declare-lost`, each receipt whose entry cannot be read is `unknown`, and positions with no receipt are named, with exit code 1. Without the earlier lists, every entry that could have been on one is marked `earlier`.
- **Disowned eras.** An audit that is given such an era's evidence still reports the fork, and says that the era is disowned.
