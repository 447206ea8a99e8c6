# In an upgrade, a revocation that was called void landed and stopped the log

**Found by** an independent check of revocations (H07).

**How it showed.** One of five disks was lost, and two hospitals revoked their own nodes at once. The leader still ran `0a5b7b2`, and committed both.

**Cause.** Only upgraded nodes keep [an overtaken request](bug-two-revocations-stopped-the-log.md) out, and no rule for blocks can change before a switch.

**Fix.** While only some acceptors are upgraded, the client refuses to revoke a seated node, unless it is forced. Until all are, a node says that an overtaken request may yet be committed.

**Cost.** An urgent revocation during an upgrade needs `--force`, and two of those can still race.

**Tests.** `TestARevocationAwaitsTheEndOfAnUpgrade`, `TestAnOvertakenRequestIsVoidOnlyOnceEverySeatedMemberIsUpgraded`.
