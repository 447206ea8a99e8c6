# Records of access were dropped for room, and no restore brought them back

**How it showed.** A review of the documents and the journal listed both. Beyond 1 GiB the acceptors dropped routine records, which sixty hospitals reach in a month (K2). A restore from the archive had no records at all (K5).

**The cause.** Only blocks were archived, and the bound on records took no account of whether the log may lose anything.

**The fix.** Every 7.5 s, an acceptor that has batches which the archive is not known to have reads the objects that are new there. It takes any batch that it lacks, and stores those that were lacking a round ago.
So an acceptor on an empty disk restores the records by the same code, and no recovery needs a step for them. Batches are signed, so the archive is not trusted.
An acceptor drops a file only once its batches have been stored again, in a large object, and read back. A search reads those objects, and has a `missing` line if it cannot.
With no archive nothing is dropped, unless the log discards.

One kind of object would not do: a search would read some 170,000 small ones for each month.

**The test.** `TestARestoreFromTheArchiveAloneBringsBackTheRecordsOfAccess`, on real processes, and those in `internal/disclosure/archive_test.go`.

**The cost.** With no archive, or while it is away, the records grow without bound, as entries do, and a reader's key can add to them. With one, it gets an object about every 15 s while anyone reads, and old routine records twice.
A new acceptor reads every such object once, in the background. A search takes longer as the log ages.

## The first fix read each object only once

An independent check destroyed the archive and marked it anew while nobody read, and in another run let the objects rot (I03). The records were not stored again, and a restore lost a lookup out of scope.
A keeper looks again whenever it has missed the marker. It also scrubs: eight small objects and one large one in each round, with 30 s between passes. What a pass has found replaces its catalog.
`TestRecordsThatRotOrGoAreStoredAgainThoughNobodyReads` and `TestOldRecordsThatRotAreMadeAgainFromTheSmallObjects` show it.

**What is left.** A pass takes about two days for each month of records, and the status does not report such rot. A rotten large object leaves a `missing` line even once its batches are stored again.
