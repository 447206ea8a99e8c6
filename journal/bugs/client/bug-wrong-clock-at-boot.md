# A client that started with a wrong clock was never restarted

**Found by** an independent check of certificates and clocks (T09), with a build whose clock can be moved.

**How it showed.** A bridge exited 2, after which its unit does not restart it, though the clock was right ten seconds later.

**Cause.** Every error of a profile was bad input.

**Fix.** A certificate that is out of date exits 75.

**Cost.** A unit keeps trying an expired certificate until it is renewed.

**Test.** `TestAClientWhoseCertificateIsOutOfDateIsToBeTriedAgain`.
