# A sound key was told that it was revoked

**Found by** an independent check of the core (Q02).

**How it showed.** A caller asked a revoked acceptor for a fresh head. It got 403, and was told to enrol a new key.

**Cause.** The other acceptors refused the node that passed the call on, in the caller's name, and that refusal is final.

**Fix.** A call that a revoked node passes on fails with a retryable error, which names that node.

**Tests.** `TestARevokedNodesCallerIsNotToldThatItsOwnKeyIsRevoked`.
