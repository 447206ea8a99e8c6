# A replica indexed a block that was not in the log

**How it showed.** A leader had an empty block certified, and dropped it. A joining replica indexed that block in place of the true one, so a patient got two anticoagulants, and the audit was clean.

**Cause.** A node that lacked a height took any certified block for it.

**Fix.** A node uses only blocks that hashes link to its own chain.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/ghost-index$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** One more round trip for a read from a peer.

**What failed first.** We first thought that a node's own disk needs no such check. It does.

[own-chain.md](../../design/own-chain.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
