# One acceptor's word ended a read or a writer

**How it showed.** It said that entries were discarded, or that a resend could not be traced.

**Cause.** A final answer with no proof was taken from any node.

**Fix.** Such an answer takes the caller's own hospital's node, or two hospitals.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/(gone|deny)$' -every-attack -without-fixes` runs the attack with the fix and without it.

**Cost.** A true refusal by another hospital takes a second call.

[one-nodes-word.md](../../design/one-nodes-word.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
