# An operator's key that its hospital had revoked got no answer to its appends

**Found by** an independent check of scoped hospitals (V20).

**How it showed.** A client that signs its own packs waited until its timeout, and was told to try again.

**Cause.** The acceptors refused its streams, and its packer only connected again. Other revoked keys learn of it when they ask for the members, which an operator may still do.

**Fix.** The client's appends end with the refusal, once two hospitals' acceptors have given it.

**Tests.** `TestAnOperatorThatItsHospitalRevokedIsToldSoWhenItAppends`.
