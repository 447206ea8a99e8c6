# On a slow link a conflict never reached its writer

**Found by** a review of [an earlier fix](bug-timeout-follows-timeout.md) (K131).

**How it showed.** Each resend of other bytes timed out before its answer came, so the outcome stayed unknown for ever.

**Cause.** The client took only proofs from a stream that had timed out.

**Fix.** It takes conflicts too. A conflict is of the log, and so holds for every copy. Other errors do not.

**Cost.** None.

**Test.** `TestAConflictThatComesAfterATimeoutIsHeard`.
