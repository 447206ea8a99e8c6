# After a recovered fork, the archive gave the abandoned branch

**How it showed.** A leader forked the log within one round, and each side archived its branch. The operators recovered on the longer one.
`kestrel archive read` then gave "warfarin 50 mg" where the log has "warfarin 05 mg", and a restore from the archive would have kept that entry.

**Cause.** A segment counted as given up only if it lay above the recovery's base. The shorter branch lies below it.

**Fix.** A reader with no chain of its own takes a segment of an earlier era only if hashes lead down to it from the base of the recovery by which
the log left that era (`Lineage.Heir`, `archive/era.go`).

**Test.** `TestAnArchiveNeverGivesTheBranchThatARecoveryAbandoned`.

**Cost.** A few more evidence objects are fetched for each segment of an earlier era. If a gap breaks the descent and the recovery holds a fork's proof,
the segment is refused with an error that names the missing header. If the recovery names no fork, `archive read` refuses it too, since the
recovery's signer may not have known of one (`TestAGapLetsNoAbandonedBranchPassThoughTheRecoveryKnewOfNoFork`). So after an ordinary restore, entries below a gap,
or below a base that has yet to be archived, need `--unlinked`, which prints them with no proof that they were kept. A restore from the archive still takes them.
