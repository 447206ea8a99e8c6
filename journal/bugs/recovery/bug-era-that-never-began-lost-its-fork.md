# An era that never began took its fork with it

**Found by** a second independent check of the operator's tools (Z15).

**How it showed.** Era 1 was signed after a fork at position 1, and its tickets were lost. Era 2 said that entries may be lost only from position 102.

**Cause.** A later recovery took an earlier one's base and revocations, and not its proof.

**Fix.** It takes the proof, or the mark of a fork, from each era that was signed after its own base.

**Cost.** None is known.

**Tests.** `TestAnEraThatNeverBeganPassesOnItsFork`.
