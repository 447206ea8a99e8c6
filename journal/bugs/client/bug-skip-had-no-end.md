# A skip of discarded entries passed over more than was settled

**Who found it.** An independent check of the consumers (D60).

**How it showed.** A consumer said to settle the entries before position 23, and then to give `--skip 5-discarded`. The log discarded more meanwhile, and that skip passed over seven later orders in silence.

**Cause.** The id named only the start of what was skipped.

**Fix.** It names the end: `era0-before-23-discarded`. If more is gone, the consumer waits again with new advice. An id for the exact range was rejected: on a busy log it would be stale at every start. So a later position is accepted.

**What the first form broke.** It had no era. A second check (H51) left it in place across a restore, and it passed over new orders at those positions.

**Test.** `TestASkipPassesOnlyWhatWasSettled`.
