# `revoke --node` skipped its guard, and ended the log

**How it showed.** One acceptor of three had lost its disk. `kestrel revoke n1 --node FOLLOWER` succeeded without `--force`, and only the recovery key could start the log again.

**Cause.** Only the leader knows who is down. The guard took a follower's "unknown", or no status at all, for safety.

**Fix.** A seated node is revoked only if the leader says that it can be spared, or a follower says that the log is healthy. The refusal says that `--force` may stop the log for good.

**Test.** `TestRevokeDoesNotTakeAFollowersIgnoranceForSafety`.

**Cost.** While the log is unhealthy and has no leader to ask, revoking a seated node takes `--force`.

**Still open.** `--force` can still end the log (`TestKnownBugAForcedRevocationCanStopTheLogForGood`). To hold a revocation back until the others have shown a quorum would mend that.
It has not been tried, since a stolen key would then go on reading orders for as long as a node is down.

**Looked at again, and still open.** With one disk of three lost, every quorum has the revoked node in it: of holders, of voters and of matchmakers. To shut it out of everything but consensus is no cure,
since a holder is sent orders, and its word would decide what is committed. So the log can go on only by trusting the stolen key, or by the recovery key. Replacing the dead node first does the former, for about a second.
A revocation that takes effect for a seat only once the rest are a quorum would do that unasked. It needs a change to the replicated state, and is not what `--force` asks for.

**Since then** `--force` [needs the other members' own word](../keys/bug-revocation-took-the-last-copy.md), and `TestNoRevocationStopsTheLogAfterALostDisk` has taken that test's place.
