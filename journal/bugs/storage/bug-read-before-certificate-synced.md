# A node gave an entry before it had synced the certificate

**Found by** a review of the known issues (K132), from reading.

**How it could show.** A plain reader is given an entry, and every node loses power. A recovery then finds no certificate, and can give the entry up.

**Cause.** Reads are served from memory, and the write of a certificate waits for the next sync.

**Fix.** A read or a lookup that carries no proof waits for that sync. Readers of spans and selections get the certificate themselves, and do not wait.

**Cost.** Up to two syncs' wait for a plain read at the end of the log. It was not measured. A node whose disk hangs answers such a read with "unavailable" after 10 s.

**Tests.** `TestNoPlainEntryIsGivenBeforeItsCertificateIsSynced` and `TestACertificateThatIsAwaitedOutlivesAPowerCut`.
