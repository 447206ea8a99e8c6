# With millions of writers, no node could join again

**How it showed.** At about 2.7 million writers the snapshot passed 128 MiB.

**Cause.** A snapshot was one frame.

**Fix.** The state is stored, sent and archived in chunks.

**Test.** `TestNodesJoinALogWhoseStateIsLargerThanAFrame`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** The format changed. A system is sure only of its share of its hospital's writers.

**What failed first.** Two rules for which writers expire let one system push out another's.

[chunks-and-bounds.md](../../design/chunks-and-bounds.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
