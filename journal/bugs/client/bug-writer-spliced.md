# An entry landed behind another than the one that its writer sent

**How it showed.** "Dispense the last order" landed behind morphine, where the writer had sent warfarin. No node lied.

**Cause.** A restarted writer used a number again. The log skipped the old life's entry as a resend, and took the next one.

**Fix.** A writer's entries form a chain, and a run is taken whole or not at all.

**Test.** `TestAWriterIsNotSplicedWithItsDeadSelf`, `TestNoLineLandsWithoutTheLineBeforeIt`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** The format changed: a run grows by 8 or 16 bytes. A writer that keeps no link has one pack in flight.

**What failed first.** A hash of hashes cannot serve callers that keep no link.

[links.md](../../design/links.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
