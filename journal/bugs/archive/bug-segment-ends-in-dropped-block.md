# An archive segment that ended in a dropped block passed its check

**How it showed.** The segment was later refused by every node, after copies could have been dropped.

**Cause.** A segment may run past the tip that is signed for, to reach a certificate, and that part was not compared with the log.

**Fix.** The checker waits until it has committed the segment's last block.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/ghost-segment$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** A check may wait for the checker's own log.

[own-chain.md](../../design/own-chain.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
