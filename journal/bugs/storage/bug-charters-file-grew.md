# The charters' file grew while it could not be read

**How it showed.** [An independent tester](../../checks/fixes-tried-charters.md#seen-and-left) made every read of that file fail, while writes succeeded. It grew by 5 to 20 KB a second, and never shrinks.

**Cause.** The scrub counts a charter that it cannot read as lost. The node wrote it again at once, from memory or from a peer, and the scrub then lost that copy too.

**Fix.** A lost charter is still put back at once. If it is lost again it waits 1 s, and twice as long each time, up to 5 minutes. Meanwhile the node tries to read the last copy.

**Test.** `TestTheChartersFileHardlyGrowsWhileItCannotBeRead` fails without the fix.

**Cost.** If the last copy is truly damaged after a long run of such failures, it is mended up to 5 minutes later.
While reads fail the file still grows, by one copy of its charters every 5 minutes.
