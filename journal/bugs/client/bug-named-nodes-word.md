# A named node's status, and plain JSON, are that node's word

**How it shows.** One acceptor of three is down, and the node that `--node` names says that the cluster is healthy: `TestKnownBugANamedNodeCanSayThatTheClusterIsHealthy`.
A fresh read with `--node` was listed beside it, wrongly. The client proves that with a nonce, whichever node it uses (`TestANamedNodeCannotMakeAFreshReadStale`).

**Plain JSON cannot be fixed.** Take a run in which the log ends at 5, and one in which it ends at 6 and the node lies. The node can send the same bytes in both.
A caller that checks no signature must believe both or neither. One that sends `Head` a nonce and checks the answer, as Python does, is safe already.
`TestLimitAFreshAnswerInPlainJSONCanBeReplayed` shows that two calls get the same bytes.
The bridges' writes were listed beside it, wrongly: their lookups are proved fresh too (`TestALookupOnTheOwnNodesWordIsStillProvedFresh`).

**Nor can `--node`, with what nodes sign today.** Take a run in which all three are up, and one in which n2 has just died and the named node lies. The other two are a quorum,
so every commit and nonce that the client can ask for is the same in both. It would take a signed statement of health from each member, which is a new format and was not tried,
or asking the other nodes. That is what the status does without `--node`, whose purpose is to show one node's own view.

## A nonce in a read

The proof above stands for a caller that checks nothing, at a node that lies. What can be done is to make that node the caller's own, and to make the check easy.

- `Read` and `ReadPage` take a nonce. The first response has the commit that follows it, and the read goes at least that far. Before, that took two calls, and the caller had to join them.
- A replica or a gateway-only node checks the caller's nonce before it passes an answer on. It already drew its own for `fresh`, but passed a `Head` with the caller's nonce on unchecked. So a stale answer reached a caller that gave a nonce and did not check it.

The tests are `TestAReadWithANonceComesWithProofThatItIsFresh`, `TestAGatewayProvesItsCallersNonce` and `TestANodeChecksItsCallersNonceBeforeItPassesAnAnswerOn`. The rest is in the threat model.
