# A second, identical dispense with no identifier got 200 and was not stored

**Found by** a review of the manual, and shown on real processes (K18).

**How it showed.** Two pharmacists each posted 30 tablets, with no identifier and no time.

**Cause.** Nothing in such a request tells a resend from a second act, and the bridge guessed a resend.

**Fix.** The repeat gets 409, which says that the same request is in the log, and asks for an `Idempotency-Key`.

**Not chosen.** Refusing every create with no name would stop stock clients that never resend. Storing the repeat would double every resend.

**Cost.** A true resend of such a request gets 409 too, and its sender must read the resource.

**Test.** `TestARepeatThatNothingNamesIsNotAcknowledged`.
