# `--give-up 10m` gave up six hours

**Found by** an independent check of clocks and certificates (T11).

**How it showed.** A leader's clock was eight hours fast for one append. Six hours later, a recovery from that morning's backup said that the log would go back by 0s.

**Cause.** The log's time never goes back, so it stood still. The loss was the difference of two blocks' times.

**Fix.** If the base is dated in the future, or has the time of its parent or of the last lost block, the loss counts from the last block before that time. It ends at the last lost block, or now if that is sooner.

**What was tried, and what is left.** If the base is the very block that the fast clock dated, and the log ran on past that date, its blocks look like those of an idle log. The number of lost entries is right in every case.

**Cost.** If two blocks share a millisecond just after an idle spell, the spell is counted too, and `--give-up` must be larger.

**Tests.** `TestAFastClockDoesNotHideHowOldTheBaseIs`.
