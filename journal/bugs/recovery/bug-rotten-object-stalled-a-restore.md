# One rotten object on MinIO stalled a restore

**Found by** an independent check of the operator's tools (Z14).

**How it showed.** With one bit rotten on MinIO's disk, and every node's disk lost, `consortium recover --declare-lost` ran until the check ended it.

**Cause.** MinIO answers as it does to a passing fault, so each request is tried for about eight seconds. The restore asked again for each block of the segment, in each of its passes.

**Fix.** A recovery, and `orphans`, remember an object that the store has been shown to be unable to read. The whole check then took 29 s, and 18 s with the object simply gone.

**Cost.** A repair during the command is not noticed until it is run again.

**Test.** `TestAnObjectThatHasRottedInItsStoreIsNotAskedForOverAndOver`.
