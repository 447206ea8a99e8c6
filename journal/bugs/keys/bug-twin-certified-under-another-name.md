# A member could have another's P-256 key certified under its own name

**Found by** a reading of the journal and the documents for what was still open (K79).

**How it showed.** A request with another member's public P-256 key was enrolled. Its sender could not use the certificate.

**Cause.** Only the Ed25519 key signs a request, and only that key had to be new.

**Fix.** The registrar refuses a P-256 key that is enrolled under another name.

**Cost.** A new name reads every saved request.

**Test.** `TestAnEnrolledP256KeyIsCertifiedUnderNoOtherName`.

**Left.** Whoever sees a request before it is enrolled can claim its P-256 key first, and its owner must then make new keys: `TestKnownBugARequestNeedNotHoldItsP256Twin`.
A second signature would end that only if it were required, which would refuse every request that an earlier release makes.
A hospital that had yet to upgrade could then enrol no new key, which is worse than the bug.

So a fix needs a change of format. The request has no field that the P-256 key signs, and nothing else that the registrar sees is made with that key.
