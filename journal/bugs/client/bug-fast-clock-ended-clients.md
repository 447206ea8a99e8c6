# One acceptor's fast clock ended its hospital's clients

**Found by** an independent check of certificates and clocks (T06 and T07), with a build whose clock can be moved.

**How it showed.** An acceptor's clock passed the end of a client's certificate. Calls that another node passed on got `REASON_INVALID`, even resends of entries in the log. An HL7 bridge answered `AR` until it was restarted.

**Cause.** `identify` called every certificate that it could not verify invalid, and a client takes its own hospital's refusal for final.

**Fix.** A certificate that is only out of date gets a retryable error, which names the node's clock.

**Cost.** None.

**Test.** `TestAPassedOnCertificateThatIsOutOfDateIsNoFinalRefusal`.
