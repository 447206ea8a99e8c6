# A revoked acceptor kept a gateway-only node, and any node's key could pass for an acceptor

**How it showed.** An acceptor's key was stolen, replaced and revoked. A gateway-only node that had it as its parent went on asking it for news,
believed that it was the only acceptor, and sent it new orders. The hospital could not append, and the status was healthy.
Separately, a revoked key that answered at an acceptor's address was sent a replica's orders, though the replica knew of the revocation.

**The cause.** A gateway-only node commits no block, so it never saw a revocation, and it took the acceptors and their addresses from one parent.
So did a replica that had not seen itself admitted. And a node's calls to the acceptors accepted any node's certificate, for as long as the connection lasted.

**The fix.**

- A gateway-only node has a roster (`server/roster.go`), with the client's rules: acceptors from the charter of the latest certified block, addresses from signed
  node info, and revocations from two hospitals' acceptors. A parent's word only adds addresses to ask. After a start it sends nothing until two hospitals'
  acceptors have answered under its charter, or that charter has certified a nonce. While it is in doubt, its relay asks the seeds and founders in turn.
- A replica goes only by its own membership.
- Each connection to an acceptor is to one key. It ends at its next byte once that key is revoked, convicted or released, or its certificate has expired (`enrol.Lease`).

**The tests.** `TestAStolenKeyDoesNotKeepTheGatewayOnlyNodeThatItWasParentTo`, `TestAGatewayOnlyNodeTakesNoOneNodesWordOnTheAcceptors`,
`TestAGatewayOnlyNodeDropsAnAcceptorWithItsSeat`, `TestOnlyTheAcceptorsOwnKeyIsSentAnything`, `TestAnOpenConnectionToAnAcceptorEndsWithItsKey`
and `TestASocketEndsWithTheCertificateAtItsOtherEnd`.

**The cost.** Each gateway-only node asks one acceptor a second for its brief list, and all of them while one is accused or too few answer. It connects to a newcomer
only once that has a seat. After a start it waits a round trip, or over a second if only one hospital answers. A new replica passes nothing on to acceptors that it has yet to read of in the log.
No format changed. It hears of a revocation after up to a second for each acceptor, and only while acceptors of two hospitals answer it.
