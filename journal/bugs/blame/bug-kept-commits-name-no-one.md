# What two readers kept of a fork gave "No fork"

**How it showed.** The audit of two default clients' folders named no one.

**Cause.** A client dropped a commit's charters once it was confirmed, so the audit could not check the commit.

**Fix.** The client's folder keeps its charters with its commits.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/ghost-kept$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** A larger folder at each client.

**What failed first.** Keeping the whole lineage in the bundle was rejected, since the bundle is rewritten every few seconds.

[nodes-keep-commits.md](../../design/nodes-keep-commits.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
