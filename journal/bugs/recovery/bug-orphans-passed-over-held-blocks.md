# `kestrel orphans` listed few of the entries that a restore had saved

**How it showed.** An independent tester of the fixes lost one object of a busy log's archive, and every disk. The restore said that it had saved 901 entries.
`kestrel orphans` listed 10 of them, and succeeded, so nobody would have sent the rest again.

**Cause.** A page of the archive has up to 2,048 blocks and only its last certificate. Each was stored as one commit, and a store claims no evidence of a commit of over 256 blocks.
`orphans` looked only at blocks with evidence. A plan wrote the same pages to the restored nodes.

**Fix.** A recovery reads smaller pages, from the archive or a folder, until one certificate is enough for each. `orphans` looks at every block of which a folder has
the entries or the evidence, so it also reads the folders that were saved before this fix. A block that it cannot give is named as a gap, which fails the command
after the lists are written. Before, one rotten block kept it from listing anything.

**Tests.** `TestALongSegmentIsSavedWithEnoughCertificates`, `TestALongSegmentIsRestoredWithEnoughCertificates`, `TestOrphansAreFoundInBlocksWithTooFewCertificates`
and `TestOrphansAreFoundOnEitherSideOfRot`.

**Cost.** A plan of a busy log has a few more certificates.
