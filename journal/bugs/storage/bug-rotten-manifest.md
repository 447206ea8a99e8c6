# A rotten bit in a manifest spoiled an index for good

**How it showed.** An independent check of the core damaged random files (A52). After one bit of `keys/MANIFEST-*`, a patient's lookups failed with "this node's index is wrong", also after a restart.
With a second restart, a lookup could miss an order, and a rival order pass its condition (A53).

**The cause.** Pebble takes a bad record for the end of its manifest. The first record lists the files, and only the second has the last sequence number.
Without it the old rows were hidden, were written again, and then came back.

**The fix.** A table is built again if a file has a later sequence number than the manifest. So is one in which a lookup finds a row twice, which mends an index that is spoiled already.

**Not chosen.** To check the manifest's own checksums would miss a file that is cut between records, and would rebuild after a harmless torn tail.

**The tests.** `TestATableWhoseManifestEndsAfterOneRecordIsRefused` and `TestAnIndexThatHasARowTwiceIsBuiltAgain`.

**The cost.** None to speak of: a list of the files at each start.
