# History was copied without certificates, so reads could not pass it

**How it showed.** A liar could spread such history, and a node that had been off did it to itself.

**Cause.** Hashes prove a block with no certificate, so none was asked for.

**Fix.** A bare copy is taken only when no peer has better and two hospitals have said so.

**Test.** `go test ./cmd/kestrel-lab -run 'TestAbuse/strip$' -every-attack -without-fixes` runs the attack with the fix and without it. `TestAnAcceptorThatWasOffServesWhatItMissed` has no liar.

**Cost.** A receipt from a node that caught up can hold 128 headers.

**What failed first.** Judging each answer alone failed, and so did judging it with its neighbours.

[own-chain.md](../../design/own-chain.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
