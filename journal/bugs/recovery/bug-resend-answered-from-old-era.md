# A resend was answered from an abandoned era

**How it showed.** After a recovery, one resend got a false conflict and another a false receipt.

**Cause.** The node checked the certificate, and did not ask whether a recovery had given the block up.

**Fix.** One function, `Lineage.JudgeCommit`, judges every commit.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/old-era$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** None was measured.

[nodes-keep-commits.md](../../design/nodes-keep-commits.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
