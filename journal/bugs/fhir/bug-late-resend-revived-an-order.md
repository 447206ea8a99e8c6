# A late resend made an active order beside its own cancellation

**Found by** an independent check of the bridges' fixes (F07).

**How it showed.** An order had an `Idempotency-Key` and no identifier. Once its first version had left the index, its resend got 201.

**Cause.** An id that has the chart's mark in it does not show the request that created it, so nothing tied the later versions to a resend.

**Fix.** The later versions of such a resource carry that request's hash, in the tag `urn:kestrel:created-by`. The resend gets 503, and is told to search. Sharing the id's 55 bits between the hash and the mark would have left too few for either.

**Cost.** One more tag in those payloads. Earlier releases pass over it.

**Test.** `TestALateResendMakesNoOrderBesideItsOwnCancellation`.
