# Recorded damage outlasted its mending

**Who found it.** The story `lasting-damage`, once CI played it.

**How it showed.** Now and then no node dropped anything for over 20 s after a backup had been put back. In one trace an acceptor had closed its last gap 14 s before the log ended any of the damage.

**Cause.** A witness must have read the blocks no earlier than the leader's finding says. If the leader was the last to read them, it had no witnesses, and they did not read again until they had forgotten their readings, after 20 s.

**Fix.** The leader dates that finding by the block that last recorded damage, which is all that the log requires. The others keep their true dates, which a leader of 0a5b7b2 needs.

**A wrong guess.** [Relieving the acceptors' links](bug-acceptors-dropped-on-an-old-check.md) made two runs pass, and was taken for the whole cure.

**Still open.** With the fix, one run of the story in four fails another way: nodes drop blocks during the 16 s in which none may. Other traces show the scrub first finding the log's earliest blocks, which nodes mend within seconds, and only later the rest.
So the story's clock probably starts too soon. A correction has not been verified, and the story is unchanged and outside CI.

**Cost.** The check that ends damage bears an older date, so a replica may have it made again.

**Tests.** `TestDamageEndsThoughTheLeaderIsTheLastToFindItMended`. In two traced runs of the story, drops went on 7 s after the backup was back.

The story also failed [for another reason](bug-one-lost-object-stopped-every-drop.md).

**Still open.** The story as it now is passed five runs, and failed the sixth, at 6580ca22: one replica held 64.5 MB against 48, and the damage had not ended 20 s after the backup was put back.
The cause is not traced. The leader, which the story leaves out, has held 52 and 56 MB. The story was given a job in CI, and that was taken away again after this failure.
