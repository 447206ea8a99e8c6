# On a busy log a replica dropped the last sound copy on a shared check

**Who found it.** A check of the archive's custody (K8, K9, K10 and K13).

**How it showed.** Above 1 MiB/s, replicas drop on a check that one archiver makes for all. If the object rotted after that check, or the archiver lied, a replica that retained more than the acceptors dropped the last sound copy.

**Cause.** A replica could not tell whether its copy was the last.

**Fix.** When blocks come due, a replica asks the acceptors and the archivers which of them they still retain. A shared check serves only for those that most acceptors do, or replicas of two hospitals. It reads the others back itself.
No node says that it retains a block that is due there, so two cannot count on each other. An answer lasts 30 s, as a node's own reading does. Silence counts as "no", and nodes of `0a5b7b2` are silent.

**What the first form broke.** With equal retentions, replicas often came a moment after the acceptors. The archive sent 10.05 bytes for each that it took in the story `full-retentions`, where it had sent 7.99.
So an acceptor also answers for blocks that it has itself read back within 10 s. With 3 s, `sixteen-retentions` gave 11.74 bytes for each; with 10 s, 7.79.

**What is left.** An object can rot after the acceptors' reading, and a replica that comes within those 10 s still drops its blocks: `TestKnownBugAReplicaDropsOnReadingsOfSecondsBefore`.
Some time between a reading and a drop is left in any design.

**Rejected.** Having every replica read for itself: no store could send the peak to sixty. A shorter life for a check, which helps against no liar.

**Cost.** A drop can wait 0.4 s for the answers. Replicas that are the last to drop a block each read it back, so their links must carry the log twice.
If they retain alike and more than the acceptors, that can be all of them. Two archiving replicas of different hospitals with a longer retention spare the rest.

**Tests.** `TestOnABusyLogTheLastReplicaReadsBackWhatItDrops` and `TestNoLastCopyGoesWhateverTheStoreTheRoleAndTheSettings`.
The expected failure that they replace left the acceptors holding the block, so its replica's copy was not the last.
