# A node that heard no more of the log served revoked keys

**How it showed.** A node that was cut off gave a revoked key all that it held, for as long as the cut lasted. A released node refused clients, but gave any node outlines and entries, for as long as it was left running.

**Cause.** Each node judges a key by the membership that it has committed.

## A released node

It now gives no blocks, outlines or bodies to anyone. It answers at once that it has none, so an asker goes elsewhere with no timeout. Headers and charters hold no patient data, and are still given.
This was once set aside because a newcomer that knows only released founders would be stranded. But a released machine may be switched off, so nothing may rest on it: such a newcomer needs `seeds` either way.

## A node that is cut off

It cannot tell an outage from a revocation, and a plain read is promised with no quorum. So there is no fix, only a choice of who waits. `others_stale_for` under `[access]` makes it for other hospitals' keys.
Once that long has passed since the node last proved itself up to date, such a read first has a barrier committed. So a sound node pays one barrier in each period, and only if such a key reads. The time of the last block would not do: an idle log makes none.

It is off by default. A hospital with no node of its own reads only at other hospitals' nodes, and would lose its patients' orders in an outage of the quorum.
The bound does not cover the peer port, since nodes that are cut off together must be able to catch each other up.

**Tests.** `TestAReleasedNodeGivesNoBlocks`, `TestAReleasedNodeGivesNoOutlines`, `TestAReleasedNodeGivesNoBodies`, `TestANodeThatIsCutOffServesOtherHospitalsOnlyWithinItsBound`, `TestLimitANodeThatIsCutOffServesARevokedKey`.
