# After a fork, a block with no certificate was on no list

**Found by** a reading of the journal and the documents for what was still open (K54).

**How it showed.** In a test, a node had two blocks in its journal, and had committed their rivals. With no certificate of them in any source, `orphans` listed nothing.

**Cause.** Superseded blocks were read only by way of a certificate.

**Fix.** After a recovery that knows of a fork, every superseded block in a journal is read. Its entries are listed as `uncertified`, unless they are in the log.

**Cost.** After a fork it scans each journal, and may read the log from an old change of leader. A pack that no given folder has is not named, since most such blocks were never committed.

**Tests.** `TestAfterAForkASupersededBlockIsListedThoughNoSourceCertifiesIt`.
