# A recovery left behind records of access that it was given

**Found by** an independent check of the operator's tools (E73).

**How it showed.** A log was recovered from a replica's folder and an acceptor's backup. The command named only the replica's for `--history`, so `kestrel access` lacked a lookup that the backup had recorded.

**Cause.** Folders were named for their blocks alone, and a node copies records only from those that it is given.

**Fix.** The command also names each folder that has a batch of records which the others that it names lack.

**Cost.** It reads each folder's index of records, and may name more folders.

**Not covered.** A scoped node's folder is not named. That node keeps its own records when it is recovered.

**Test.** `TestARecoveryNamesTheFoldersThatHaveOtherRecordsOfAccess`.
