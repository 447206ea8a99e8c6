# Two cut links at the leader stopped 98% of appends

**How it showed.** Every acceptor was up. Small appends passed, so the fault runs did too.

**Cause.** The nodes that sent a pack, and the leader, counted its holders differently.

**Fix.** A packer sends each pack to its holders itself, and to others when the leader does not hear the first.

**Test.** `TestEveryHospitalAppendsLargePacksAcrossCuts`, `TestAnAcceptorThatCannotReachItsLeaderGivesFreshAnswers`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** The protocol changed, and a hospital's uplink carries five copies.

**What failed first.** Ending a stream only while its entries wait kept idle clients at a node that was cut off.

[cut-links.md](../../design/cut-links.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
