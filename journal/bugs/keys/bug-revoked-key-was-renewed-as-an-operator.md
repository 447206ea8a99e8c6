# A revoked key was renewed as an operator's, and replaced an acceptor

**Found by** an independent check of the operator's tools (W04).

**How it showed.** A client's revocation was in force. The registrar renewed it with the right `operator`, and its commands were obeyed.

**Cause.** One hospital's revocation does not depose an operator, and the registrar does not know which keys are revoked.

**Fix.** No renewal adds that right.

**Cost.** A client that is to be an operator needs a new key and name.

**Script.** A copy accepts that one refusal, and goes on to try the key. It shows on `0a5b7b2`.

**Tests.** `TestNoRenewalMakesAnOperator`.
