# `revoke --node` skipped its guard, and ended the log

**How it showed.** One acceptor of three had lost its disk. `kestrel revoke n1 --node FOLLOWER` succeeded without `--force`, and only the recovery key could start the log again.

**Cause.** Only the leader knows who is down. The guard took a follower's "unknown", or no status at all, for safety.

**Fix.** A seated node is revoked only if the leader says that it can be spared, or a follower says that the log is healthy. The refusal says that `--force` may stop the log for good.

**Test.** `TestRevokeDoesNotTakeAFollowersIgnoranceForSafety`.

**Cost.** While the log is unhealthy and has no leader to ask, revoking a seated node takes `--force`.

**Still open.** `--force` can still end the log (`TestKnownBugAForcedRevocationCanStopTheLogForGood`). To hold a revocation back until the others have shown a quorum would mend that.
It has not been tried, since a stolen key would then go on reading orders for as long as a node is down.
