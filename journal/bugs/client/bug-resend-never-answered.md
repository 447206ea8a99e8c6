# A resend from far back was never answered

**How it showed.** Its body was discarded, or lay in a remote archive.

**Cause.** The search had a timeout, and began again from the top each time.

**Fix.** The acceptor keeps its place between calls.

**Test.** `TestAResendWhoseBodyIsDiscardedIsAnswered`, `TestAResendFromFarBackInARemoteArchiveIsAnswered`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** An acceptor remembers each search in progress.

**What failed first.** Keeping the place was not enough when many bodies were discarded. Nor did it make the search [fast enough](../archive/bug-resend-waited-for-each-segment.md).

[one-nodes-word.md](../../design/one-nodes-word.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
