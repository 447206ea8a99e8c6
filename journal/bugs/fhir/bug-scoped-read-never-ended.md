# A scoped bridge could never read a long history

**Found by** an independent check of the bridges' fixes (F06).

**How it showed.** With 100,000 entries and `--timeout 2s`, each of 20 tries got 503.

**Cause.** A scoped key's read kept no progress, so each resend began again.

**Fix.** An unfinished read is cached for its own user and purpose, for whom a node has granted and recorded those entries. It is forgotten once it reaches the end.

**Cost.** Unfinished reads share the cache's 256 MiB. The next read of the patient still begins at the start.

**Test.** `TestAScopedReadThatRanOutOfTimeGoesOnForItsReaderAlone`.
