# The node of a log's only acceptor waited for ever if the log had no room for its hospital

**Found by** [a trial with 1,024 hospitals](../../design/joining.md#the-1025th-hospital) (K114).

**How it showed.** By reading: its packs were signed again for ever, with no reason given. The test stands in a full log's status, and no such cluster was run.

**Cause.** A packer went by the other acceptors' word, and its own node's stream gave none.

**Fix.** That stream says so too, and counts if there is no other acceptor.

**What is left.** A client of `0161e2d` that signs for itself still waits. Upgrade it.

**Tests.** `TestTheOnlyAcceptorRefusesItsOwnHospitalIfTheLogHasNoRoom`.
