# A released node answered fresh lookups with nothing

**How it showed.** It listed itself as its hospital's replica, and found no orders for any patient.

**Cause.** The client took a node's own list as proof that it was a member.

**Fix.** A node has a word only if a verified charter seats it, or acceptors list it.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/retiree$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** A client that reaches only its own replica must name that node for lookups.

[one-nodes-word.md](../../design/one-nodes-word.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
