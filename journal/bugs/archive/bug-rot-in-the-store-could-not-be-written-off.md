# An object that had rotted in the store could not be written off

**Who found it.** An independent check of the fixes to storage (E02).

**How it showed.** One bit was flipped on MinIO's disk, in entries that no node held. After `lost=` on every acceptor the status said `Healthy`, and a read of them was still told to try again.

**Cause.** Such an object counts as withheld. Only a missing or damaged one counted as having no copy, even inside a gap that was written off.

**Fix.** A read of a block that is written off, and whose object is withheld, is told where the gap ends.
A block that has merely expired is still to be tried again, since cold storage and wrong rights look the same, and can be mended.

**What is left.** By reading, withheld evidence is still awaited after a write-off, if no node and no sealed object has those headers.

**Test.** `TestEntriesThatHaveRottedInTheStoreAreGoneOnceTheyAreWrittenOff`.
