# One archive object that could not be fetched hid the true one

**How it showed.** An archived order could not be read.

**Cause.** The reader stopped at the first object that failed.

**Fix.** Readers go on to the next object, and never call its blocks gone.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/withhold$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** Acceptors upload such a segment again.

[own-chain.md](../../design/own-chain.md#the-archive) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
