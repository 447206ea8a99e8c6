# An operator that its hospital had revoked could end that hospital's other keys

**Found by** an independent check of revocations (H04).

**How it showed.** Until a second hospital agreed, the key could take its colleagues' reads and appends away for good. It also got patients' records from `kestrel access`.

**Cause.** It stays an operator until then, so that a thief cannot depose its colleagues, and any operator's word holds against its own hospital's keys.

**Fix.** Such a key can only second another hospital's revocation, and gets no records of access. Letting it answer the operator who revoked it was rejected, since the log cannot tell which of the two is the thief.

**Cost.** If a thief strikes first, another hospital must revoke it before its colleague can.

**What is left.** Honest nodes keep such a request out of the log. A corrupt leader can still commit it.

**Tests.** `TestAnOperatorThatItsHospitalRevokedCanOnlySecondARevocation`, `TestAnOperatorThatItsHospitalRevokedNeitherReadsNorAppends`.
