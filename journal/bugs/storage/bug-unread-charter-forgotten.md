# A charter that no running node could read was never read again

**How it showed.** An independent check cut the power of three acceptors, and started them while some reads failed. Once in about 55 starts the log went on,
but all three stayed "copying history" until they were restarted. Whole nodes on a virtual clock, restarted again and again with random read errors, showed the same several times in a minute.
There, new clients also failed with "unknown charter", since no node could give them the lineage. Nothing was lost on disk.

**Cause.** After a start the old charters are only on the disk. When a read of one fails, the store counts it as lost and the lineage forgets it, so that a peer's copy can be added.
The node then asked only its peers. If each of them had failed to read the same charter, none had it to give. One client that asks each node in turn for the lineage can bring that about.
[An earlier fix](bug-start-forgot-pending-blocks.md) read lost charters again, but only until a start's replay had ended.

There was a second way. If some other read got the charter back into the store first, the lineage still lacked it, and the node did not notice.

**Fix.** The chore that keeps the lineage whole reads lost charters again, up to 16 at each step. The store says which it has regained, whoever read them, and the chore gives those back to the lineage.

**Test.** `TestACharterThatTheDiskWouldNotReadComesBackWithNoPeer`, with a case for each way. With the fix, the random restarts ended healthy 215 times of 215.

**Not shown.** The first run's logs do not name the cause, since a failed read of a charter is logged only by the scrub. It has the same signs, and the same cure by a restart.

**Cost.** A charter on a bad sector is tried at each step until a peer has given it. No format or protocol changed.
