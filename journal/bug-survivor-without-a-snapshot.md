# A survivor that has lost its snapshot (partly open)

**How it showed.** An independent tester removed the `snapshot` of a trimmed log's survivor. After `kestrel node recover` that node started at block 0, and the new era answered no append in 90 s.

**Cause.** The recovery wrote its snapshot only together with that block, which the folder had already.

**Fix.** It writes the snapshot to a folder that has none.

**Test.** `TestARecoveryGivesItsSnapshotToASurvivorThatHasLostIt`, which fails without the fix.

**Cost.** None.

**Still open.** If no survivor and no archive has a snapshot, the state at the first kept block is unknown. The recovery then says that the survivors hold no committed block,
and saves none of their entries (`TestKnownBugATrimmedSurvivorWithNoSnapshotPassesForEmpty`). No fix has been tried.
