# A revoked operator appended through a gateway

**Found by** an independent check of revocations (H03).

**How it showed.** Acceptors refused the appends of an operator that its hospital had revoked, and a gateway-only node took them.

**Cause.** Such a node had a writer's key judged by asking for the head, which an operator is given until it is deposed.

**Fix.** For an operator it sends an empty `Trace`, which takes a writer's right.

**Test.** `TestAnOperatorThatItsHospitalRevokedCannotAppendThroughAGateway`.
