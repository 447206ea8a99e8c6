# Identical racing writes of one hospital all got 2xx

**Found by** a review of the journal, and shown on real processes (K29).

**How it showed.** Two systems sent one dispense on one ETag, with no key. They got 201 and 200.

**Cause.** The second has the bytes of a resend of the first. A user or an identifier does not tell them apart, since two systems may share both.

**Fix.** A repeat of a write with `If-Match` gets 200 only with an `Idempotency-Key`, or a POST's own `id`. Otherwise it gets 409, which says that the same request is in the log.

**Not chosen.** Requiring a key on each conditional write would refuse every stock client's update.

**Cost.** A true resend with no key gets that 409 too. The senders in `TestFHIRWritesLandOnceWhileBridgesDie` and in `outside` give keys, and check what they did before.

**Test.** `TestOfRacersWhoLookAlikeOneWins`.
