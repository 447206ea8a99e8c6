# One padded block stopped archiving, replacement and reads for good

**How it showed.** A leader made a block that no frame, page or archive object could carry.

**Cause.** A block's control records had no bound, and nor had the blocks under one certificate.

**Fix.** Voters bound each block, and the blocks above their last certificate.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/(fat-join|fat-read)$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** The voters' rules changed.

**What failed first.** The largest legal span could still not be read, until a page paid for only its first 4 MiB in advance.

[chunks-and-bounds.md](../../design/chunks-and-bounds.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
