# A consumer with a file of evidence dialled for ever after a restore

**Found by** an independent check of the consumers (C16).

**How it showed.** `kestrel consume --evidence` connected again each second, and neither delivered nor exited.

**Cause.** The file shows the log that was given up, so each new client met the same era. The loop took that for a new restore.

**Fix.** Meeting the same era again ends the command, which says to keep the file and give a new one.

**Cost.** None.

**Test.** `TestAConsumerWithEvidenceOfAnAbandonedLogExits`.
