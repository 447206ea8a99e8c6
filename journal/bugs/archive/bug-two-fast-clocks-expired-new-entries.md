# Two moments of a fast clock expired new entries

**Who found it.** An independent check of clocks (T12), on a build whose clock can be moved.

**How it showed.** With `expire=720h`, one acceptor booted with a clock 40 days fast, and was set right. Later it led, and a second did the same. The log declared orders of a minute ago expired, so nobody mended their object when it was lost.

**Cause.** An acceptor kept the first height that it had found expired until the log recorded it, whatever it found later.

**Fix.** It keeps the newest header that it found old, and judges that by its clock each time it makes its findings. The pending height never exceeds the latest.

**Cost.** None. A majority whose clocks are fast at once can still declare an expiry.

**Tests.** `TestAnExpiryIsNotWitnessedOnceTheClockIsSetRight`.
