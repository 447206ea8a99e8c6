# A recovery put a replaced root key back

**How it showed.** An independent tester of the operator's tools restored the registrar's folder from a backup made before `--new-root`, and signed another era.
Its root was the replaced key. The status said "Healthy", and no append landed, since each node refused the others' enrolments.

**Cause.** The command never compared the folder's root key with that of the last era in the survivors. And no node noticed that its own enrolment was not valid in its era.

**Fix.** Without `--new-root`, the command refuses a key that is not that era's, or not that of the folder's root certificate. A key of a later era than the survivors know is taken.
An era with no commit is known from the disks' hard states. A node whose enrolment does not verify says so, and if it has a role the leader calls the log unhealthy.
That also shows nodes that were not given their new files after `--new-root`.

**Tests.** `TestARecoveryDoesNotPutAReplacedRootKeyBack` and `TestNodesThatAreNotEnrolledInTheirEraAreNotHealthy`.

**Cost.** Each node checks one signature a second, and the leader one a heartbeat for each member that has a problem. A node may take that second to complain.
A second tester showed that the folder's own records of eras were not consulted. They now are (`TestARecoveryDoesNotPutBackARootKeyThatItsOwnRecordsShowReplaced`).
If those and the survivors are as old as the backup, nothing shows that the key was replaced.

**Failed attempt.** The node's own complaint was listed under "Healthy", as such complaints are. So the leader judges it too.
