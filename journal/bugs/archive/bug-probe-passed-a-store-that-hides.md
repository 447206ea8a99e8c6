# The probe passed a MinIO bucket in which a node could hide a folder

**Found by** [an independent check of the rule on the only copy](../../checks/check-archive-rule.md) (K16).

**How it showed.** With the right to put any name, a node's keys put `LOG-ID/evidence`. MinIO then listed nothing in that folder, and the status said "has lost".

**Cause.** Only the runbook's policy forbade the put. The probe did not try it.

**Fix.** The probe puts `probes/probe` and then `probes`. If neither is refused and the first is not listed, the store is only a backup.
It passes over SeaweedFS, which takes any name under the runbook's policy and hides nothing. The pair would stay there for good, and could not be copied to a file system.

**Cost.** Three or four more requests in a probe. Any other store that takes both names keeps the pair, as does SeaweedFS behind a proxy that changes its `Server` header.

**Test.** `TestTheProbeFindsWhatElseWouldLoseObjectsInMinIO`, on a real MinIO.
