# Nodes with slow clocks looked healthy, and won elections

**How it showed.** With clocks two days slow they refused every block, even the one that they had to build on.

**Cause.** No node compared its clock with the others'.

**Fix.** Heartbeats carry clocks. A node that a majority contradicts says so, does not stand, and counts as a failure.

**Test.** `TestSlowClocksAreReportedAndNotCountedOn`, `TestSlowClocksWinNoElection`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** The heartbeat changed. With no majority of right clocks the log may stall.

[removing-a-liar.md](../../design/removing-a-liar.md#wrong-clocks) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
