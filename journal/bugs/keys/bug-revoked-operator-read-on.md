# A revoked key read on with its earlier certificate

**Found by** independent checks of the operator's commands (O04) and of scoped hospitals (V02).

**How it showed.** An operator was renewed as a reader, and then revoked by its hospital. `revoke` said `in_force`. With its earlier certificate the key still read orders and changed members.

**Cause.** An operator's key takes more than one hospital to revoke. The command went by the latest certificate, and the nodes by the one that the caller showed.

**Fix.** A key that its own hospital has revoked neither reads nor appends, whichever certificate it shows. The command treats a key as an operator's if any of its certificates was.

**Test.** `TestAnOperatorThatItsHospitalRevokedNeitherReadsNorAppends`.
