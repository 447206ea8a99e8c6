# A node with no archive said that archived entries were discarded

**How it showed.** An acceptor that was set up as the guide said, with no address for the archive, told readers so. The status was healthy.

**Cause.** The archive was only each node's own setting.

**Fix.** The log records that it has an archive. A node with no address for it gets no role, and calls nothing discarded.

**Test.** `TestANodeWithNoAddressForTheArchiveGetsNoRole`, `TestAnAcceptorThatLosesTheArchivesAddressCallsNothingDiscarded`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** Such a node cannot be seated.

The log records its archive only at the first trim, and until then such a node could still get a role. It is now refused as soon as most acceptors have said that they have an address,
which is as many as that trim takes: `TestANodeWithNoAddressForTheArchiveGetsNoRoleBeforeTheFirstTrim`. Fewer cannot bar a newcomer, so no one liar can.

[archive-copies.md](../../design/archive-copies.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
