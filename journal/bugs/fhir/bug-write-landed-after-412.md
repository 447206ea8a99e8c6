# An update landed after it had got 412

**Found by** an independent check of the FHIR bridge (B04), and one of the connectors (Y10).

**How it showed.** An update by identifier came before its order. Its resend got 412, and its first copy landed from a paused bridge once the order was there.

**Cause.** The refusal rested on the absence of an entry. So did those for a version yet to come, and for an id that the criteria did not match yet.

**Fix.** All three get 503, which says what is missing. Two cases stay open, each with a `TestKnownBug`: a mark beyond the log's end, and a refusal whose entry leaves the index. The seeded model found the second. A 503 would be worse for both, since the sender's own retries would then land the write.

**Cost.** A mistyped ETag of a later version is retried until a person reads the answer.

**Test.** `TestAWriteThatCanLandLaterIsNotRefused`.
