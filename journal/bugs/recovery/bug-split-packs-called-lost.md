# A recovery called blocks lost whose packs were split among the folders

**How it showed.** An independent tester had seven hospitals write, removed one object of bodies from the archive, and recovered from two of seven folders.
The recovery said that no survivor had up to 18 runs of blocks. Every entry could then be read. That broke promises 42 and 59.

**Cause.** With an archive and a retention, an acceptor keeps only its share of the packs. The recovery counted an old block only if one folder had every body.
The same test chose the folders to give with `--history`. So it could leave out a folder with packs that no other had, and those entries were then lost.

**Fix.** A block survives if one folder has its outline, and each body is in any. The advice names every folder that had to give an outline or a body.

**Test.** `TestOldBlocksWhosePacksAreSplitAmongFoldersAreNotCalledLost`. It follows the advice, and reads the blocks back.

**Cost.** A body that one folder lacks is looked for in the others, for blocks that the archive lacks.
