# Replacements left the archive as the only copy

**How it showed.** With no retention limit, seven replacements left no old entry on any node, and the status allowed three more failures.

**Cause.** A newcomer copied nothing that was archived, and leavers were released while the archive was failing.

**Fix.** A node copies back to its own retention. While the archive fails, a release waits for that.

**Test.** `TestReplacementsNeverLeaveTheArchiveAsTheOnlyCopy`, `TestALeaverIsKeptWhileTheArchiveFailsUntilItsCopiesAreMade`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** Newcomers copy more, and a release can wait long while the archive fails.

**What failed first.** The first test of the kept leaver passed without the rule, because loopback was too quick.

[archive-copies.md](../../design/archive-copies.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
