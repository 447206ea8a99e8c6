# A recovery called old blocks lost that a set-aside folder had

**How it showed.** After one recovery, an independent tester lost an old object of the archive and every disk, and gave the next recovery a folder that the first had set aside.
It said that no survivor had those blocks, and advised no `--history`. The folder had them all. That broke promises 42 and 59.

**Cause.** A folder that ends on blocks which an earlier era gave up was left out of the search for old blocks.

**Fix.** It is searched too. Each of its runs is first cut at the last block to which hashes lead from the base, and the plan carries the way there.

**Test.** `TestOldBlocksOfAFolderThatEndsOnGivenUpOnesAreNotCalledLost`. In the tester's script the command now advises `--history`, and every entry can be read.

**Cost.** Some more reads, and only if old blocks are missing.

## Blocks that a gap cuts off

An independent check lost all of the archive's objects up to some way into era 1. No hash then led to the set-aside folder's blocks, and the command still said that no survivor had them.
It now says that they survive and cannot be served, as it does of any other folder. That goes up to the last block that is the base of a charter of the kept line. The recovery itself is as before.
The test is `TestCutOffBlocksOfAFolderThatEndsOnGivenUpOnesAreSaidToSurvive`. After a fork, the shared blocks above that base are still called lost, since nothing shows which they are.
