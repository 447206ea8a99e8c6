# An acknowledged cancellation vanished, and no one was named

**How it showed.** A hospital's node passed on a receipt to a JSON caller, and then committed another block at that height.

**Cause.** The node checked the certificate and forgot it. Only the Go client kept commits.

**Fix.** A node keeps each commit that it passes on, until the log is known to have it.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/(ghost-ack|ghost-gateway)$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** 21 µs for each commit. A kill within about 10 ms of the answer still loses the evidence.

**What failed first.** Keeping only the commits in forwarded responses left plain reads unproved.

[nodes-keep-commits.md](../../design/nodes-keep-commits.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
