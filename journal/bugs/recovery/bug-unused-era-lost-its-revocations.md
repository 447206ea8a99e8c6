# `--unused` undid a revocation

**Found by** an independent check of the operator's tools (W02).

**How it showed.** Era 1 revoked a stolen key. A better disk turned up, era 2 was signed with `--unused 1`, and the key read the new orders.

**Cause.** Revocations were taken only from the eras in force.

**Fix.** They are taken from every era that was signed.

**Cost.** `--unused` does not undo a mistaken `--revoke`: enrol a new key.

**Test.** `TestAnUnusedErasRevocationsAreKept`.
