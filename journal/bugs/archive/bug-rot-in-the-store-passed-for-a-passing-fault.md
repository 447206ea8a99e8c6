# Rot on the store's own disk passed for a passing fault

**Who found it.** An independent check of storage (S02).

**How it showed.** One bit rotted on MinIO's disk while every node held the entries. After 90 s the status said `Healthy`, and the archive could not be read.

**Cause.** MinIO answers 503 for such an object. That counted as a passing error, which says nothing of the object. The scrub dropped the error, and tried the same object for ever.

**Fix.** If a get ends its tries with a 500, a 503 other than `SlowDown`, or an answer that breaks off, the marker is read. If that comes and the object fails once more, it counts as withheld: nodes keep it, report it and upload it again. So does a folder's file that gives an I/O error.
It is not called lost, since the store may yet mend it. A scrub that fails in any other way for 30 s is reported.

**Cost.** Two more requests for a get that has failed every try. A store that fails at random can have a sound segment uploaded twice.

**Tests.** `TestAnObjectThatTheStoreKeepsFailingToGiveIsStoredAgain` and `TestAScrubThatGetsNowhereIsReported`. With real MinIO the object was mended or reported about 15 s after the rot, and the archive alone then gave all 1,500 entries. A folder's I/O error was not staged.
