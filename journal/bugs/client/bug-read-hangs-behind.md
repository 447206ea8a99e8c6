# A read that was behind could hang for good

**How it showed.** It got no entry and no error.

**Cause.** A node that had finished its chunk was given the first chunk again and again, and each move restarted the timeout.

**Fix.** A finished chunk earns one such move.

**Test.** `TestAReadOutlivesTheNodeThatOvertook`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** None.

[one-nodes-word.md](../../design/one-nodes-word.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
