# Recorded damage outlasted its mending

**Who found it.** The story `lasting-damage`, once CI played it.

**How it showed.** Now and then no node dropped anything for over 20 s after a backup had been put back. In one trace an acceptor had closed its last gap 14 s before the log ended any of the damage.

**Cause.** A witness must have read the blocks no earlier than the leader's finding says. If the leader was the last to read them, it had no witnesses, and they did not read again until they had forgotten their readings, after 20 s.

**Fix.** The leader dates that finding by the block that last recorded damage, which is all that the log requires. The others keep their true dates, which a leader of 0a5b7b2 needs.

**A wrong guess.** [Relieving the acceptors' links](bug-acceptors-dropped-on-an-old-check.md) made two runs pass, and was taken for the whole cure.

**Cost.** The check that ends damage bears an older date, so a replica may have it made again.

**Tests.** `TestDamageEndsThoughTheLeaderIsTheLastToFindItMended`. In two traced runs of the story, drops went on 7 s after the backup was back.

The story also failed [for another reason](bug-one-lost-object-stopped-every-drop.md).

## Links that were filled with needless reading

The story still failed one run in six at 6580ca22, and two of six traced runs at eaad903e. Once a replica held 134 MB against 48, and once the damage outlasted the backup's return by 20 s.
Both times one node's link was full of downloads from the archive.

| Cause | Fix | Test |
|---|---|---|
| A pack that expired unlisted made its file count as holding any of the 4,096 blocks that could have listed it. So the replica read the whole log back, and dropped nothing meanwhile | A pack adds no block, if the store has seen all of those go by without it | `TestAPackThatExpiredUnlistedMakesNoBlockDue` |
| Eight segments are read at once, and one rotten one wasted the rest. Nine rotten segments took 53 downloads | Just above damage they are read one at a time | `TestARunOfRottenSegmentsIsNotFetchedOverAndOver` |
| Whenever some damage ended, a node forgot all its readings. The leader lost 10 s of work | It forgets those of the damaged blocks, and those over 30 s old | `TestTheEndOfDamageVoidsOnlyOldReadings` |
| A mender dated every reading by the start of its pass. If damage had been recorded since, the leader read each mended segment twice | Each reading has its own date | `TestAMendersReadingEndsDamageThatWasRecordedDuringItsPass` |

**A failed attempt.** At first only a segment's index knew that a pack was unlisted. That leaves memory after 10 s, so the replica read everything again.

**The story.** An independent reading found it looser than that of 0a5b7b2. It now bounds the leader's disk too.
The story `lasting-refusal` requires that damaged blocks survive on the nodes, with no backup, for as long.

## The leader fell behind with its drops

In eight more runs the damage ended in time, but the leader passed its bound in two, with 49 and 62 MB against 48.
A leader holds almost no bodies, so its retention covers 30 s of the story's log, where a follower's covers about 7. Damage makes it fetch bodies, and the rest come due at once.

| Cause | Fix | The fullest disk after it, in MB | Test |
|---|---|---|---|
| It read back bodies that it never held: up to 90 MB on a link of 12 MB/s | A node reads only the evidence and the outlines of a segment of which it is sure to have no body | 39 to 47, in six runs | `TestANodeReadsBackTheBodiesOnlyOfSegmentsOfWhichItHasOne` |
| Just above damage it still read each segment whole | The same rule there | 43, 57 and 63 | `TestJustAboveDamageTooANodeWithNoBodyReadsOnlyOutlines` |
| A file with a few packs far apart made every block between them due. Their outlines had gone by then, so the leader read them again, whole | A file makes due only the blocks near its packs | 35 to 48, in four runs | `TestTheBlocksBetweenPacksThatLieFarApartAreNotDue` |
| Menders fetched the same rotten objects again after a second. An acceptor's drops read 5 MB/s | After a pass that closes no gap, a mender rests twice as long as that took, up to 5 s | 32 to 45 in thirteen runs, and 49.6 in one | `TestMendingInVainLeavesMostOfTheLinkToDrops` |

No body goes on a reading of outlines. One body, or an outline that cannot be read, has the segment read whole, and so has a body that comes later. An acceptor does not tell replicas of such a reading (`TestAReadingOfOutlinesLetsNoBodyGo`).

**Rejected.** Reading only the node's own packs. A segment is mended whole, so a pack that is sound in a rotten object must stay too.

**Cost.** A leader's drops no longer find rot in bodies that it could not have mended. A backup that is put back can be noticed 4 s later.

## What is left

The leader still passed its bound in one run of fourteen, so `lasting-damage` stays out of CI. That run was not traced. In the traced ones the leader, once behind, gained on the log only slowly, and dropped nothing until a step of two segments had ended.
`lasting-refusal` has not had sixteen runs, so it is not in CI either.
