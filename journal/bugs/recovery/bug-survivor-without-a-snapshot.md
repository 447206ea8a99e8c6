# A survivor that has lost its snapshot (partly open)

**How it showed.** An independent tester removed the `snapshot` of a trimmed log's survivor. After `kestrel node recover` that node started at block 0, and the new era answered no append in 90 s.

**Cause.** The recovery wrote its snapshot only together with that block, which the folder had already.

**Fix.** It writes the snapshot to a folder that has none.

**Test.** `TestARecoveryGivesItsSnapshotToASurvivorThatHasLostIt`, which fails without the fix.

**Cost.** None.

## No survivor has one

**How it showed.** The same tester removed the `snapshot` of a trimmed log's only survivor, or flipped a bit in it, and gave no archive.
The recovery said that the survivors held no committed block, and no tool would print their entries.

**Cause.** That file only lists the state's chunks, but without it no one looked at them. The error was the default for a replay that got nowhere. `kestrel orphans` needed a new era to ask.

**Fix.** A recovery gathers the sound chunks of all the folders, and puts them in the order that gives the hash in one of the last checkpoints. The state's head gives the sizes of the other chunks,
so few orders are left to try. The replay then checks that snapshot as it does any other, and the whole log is restored. If a chunk is nowhere, the error says how far the survivors go and what is lacking.
`kestrel orphans --genesis` then lists their entries with no cluster. Nothing is copied for that: the folders are only read, and have the proofs.

**Tests.** `TestATrimmedSurvivorsSnapshotIsRebuiltFromItsChunks`, `TestASnapshotIsRebuiltFromItsChunksInAnyOrder`, `TestASurvivorWithNoStateDoesNotPassForEmpty` and `TestOrphansListsWhatIsLeftOfALogThatCannotGoOn`.
On real nodes, a trimmed log went on from position 160,000, its end, from one folder with no `snapshot`.

**Cost.** If a folder has no snapshot, a recovery reads the chunks and up to 8,192 outlines of each folder. `kestrel orphans` holds all that it lists in memory, which with `--genesis` is all that the sources have.

**[An independent tester](../../checks/fixes-tried-salvage.md)** gave one folder a stray page of keys, which spoiled the rebuild for all. Each folder's own chunks are now tried too.

## What is left

If one chunk is rotten or lost on every survivor, and the log's start is gone too, only a hash of the state is left: `TestKnownBugATrimmedLogWhoseStateIsLostEverywhereCannotGoOn`.
No restore can know that state, for [the same reason as after a lost segment](bug-lost-outline-stops-a-restore.md#what-is-left).
The search for the order is bounded too. It can give up on a state whose head takes several megabytes, or that has ten or so chunks of one size. The error is then the same.
