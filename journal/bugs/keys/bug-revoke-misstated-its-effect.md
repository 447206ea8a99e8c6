# `revoke` misstated what it had done to an operator's key

**Found by** an independent check of revocations (H04, H05).

**How it showed.** It said "Not yet revoked" of a colleague's key that had lost its reads for good. Given a copy of a former operator's certificate it said `in_force`, and the key then replaced an acceptor.

**Cause.** The words did not follow the nodes' rule. And a missing enrolment was taken, in any folder, to show that a key was never an operator's.

**Fix.** The command, its help and the runbook say what is lost at once, and what takes two hospitals. A client's certificate outside `issued/NAME` gives `in_force` only once seconded, as a bare key does.

**What is left.** H04's script takes `in_force: false` to mean that nothing changed, so it still fails. That stays false, since the key still acts as an operator, and can take its colleagues' reads and appends away.

**Tests.** `TestRevokingAColleagueSaysWhatIsLost`, `TestACopiedCertificateDoesNotShowThatARevocationIsInForce`.
