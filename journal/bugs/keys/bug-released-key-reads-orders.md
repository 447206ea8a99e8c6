# A released key read new orders, and a revoked operator was obeyed by a gateway-only node

**How it showed.** A released node's key looked up an entry of its old hospital with a wrong hash, and was given the entry. It also got evidence, the status and metrics.
An operator whom two hospitals had revoked shut the pharmacy out of a gateway-only node for a day, and got that node's metrics and evidence.

**The cause.** Each handler had to remember to refuse released keys. And a gateway-only node, which has no membership, answered these calls without asking an acceptor.

**The fix.** The guard refuses a released key every call but `Head`, `Lineage` and `Members`, with which its node checks its last receipts. A gateway-only node has an acceptor judge
the key before `ShutOut`, `Evidence` and `/metrics`.

**The tests.** `TestARevokedKeyIsRefusedEveryCall` and `TestAReleasedKeyGetsOnlyTheHeadTheLineageAndTheMembers` take the calls from the API's own description. `TestARevokedKeyHasNoSayAtAGatewayOnlyNode`.

**The cost.** A gateway-only node that reaches no acceptor takes no order to shut a key out, and gives no metrics or evidence on its client port.
Its metrics are still on `metrics.listen`, and the commits that it has kept are in its folder.

**Found by an independent check.** A gateway-only node had keys judged by asking for the members, which a released key is given, so that key still got its evidence and metrics.
A node's key is now judged by an empty `Trace` (`TestAReleasedKeyGetsNoEvidenceOrMetricsFromAGatewayOnlyNode`).
And a stolen operator key's orders to shut out held for a day after its revocation, and could fill its hospital's quota of them. An order now ends with its operator's key
(`TestAnOrderToShutOutEndsWithItsOperatorsKey`). A gateway-only node did not hear of that, and kept the order. It now has an acceptor judge each such operator's key again
(`TestAGatewayOnlyNodeDropsARevokedOperatorsOrderToShutOut`). That costs one call a second for each operator with an order there.
An independent check saw that test fail without the fix, and found that one acceptor of the operator's own hospital could lift its orders by a false refusal. It now takes two hospitals' refusals, as a revocation does
(`TestNeitherOneAcceptorsRefusalNorAFailureLiftsAnOrderToShutOut`), so an order stands while only one hospital answers. The node keeps one certificate for each operator that has given it an order, so the root key bounds those.

**Cut off, or halted.** At first the evidence and metrics were served if no acceptor answered in 2 s, and so to a revoked key. A node that is cut off cannot tell that key from a good one, so it now refuses both
(`TestACutOffGatewayOnlyNodeGivesARevokedKeyNothing`). A node that a fork had halted asked no acceptor at all, and served them too. It now asks (`TestAHaltedGatewayOnlyNodeStillHasKeysJudged`).
An independent check saw both tests fail without their fixes, and found no way round them.
A later check read the rule that two hospitals must refuse an operator, and found no way for one to lift an order.
