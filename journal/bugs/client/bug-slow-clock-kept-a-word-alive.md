# A slow clock kept a revoked node's word alive

**How it showed.** A Go client that had read no acceptor's clock dated [endorsements](../../design/endorsed-nodes.md) by its own. If that was an hour slow, a revoked node could replay an hour of them. One accomplice's slow clock did the same.

**Fix.** A client now dates endorsements only once it has read the clocks of two hospitals' acceptors, within the last hour. If it has not, and its node's word is half gone, it sends that node a nonce.
The node has two acceptors sign it with their time. That is a reading of both clocks, so the shared endorsements serve again for an hour.

The nonce is signed and not sent back, so no endorsement grew. Python asks the acceptors itself, and takes no endorsements. The bridges are Go clients.

| Option | Verdict |
|---|---|
| A nonce in every endorsement | Two signatures for each client every 5 s, where all now share two |
| A nonce at each client's start | Most clients read two clocks as they start, and a command ends within the first 15 s |
| **A nonce when the word is half gone and the clocks are unread** | Chosen. At most two calls to acceptors for a client in an hour, while its node is honest |

**Tests.** `TestAClientWithASlowClockTakesNoOldEndorsement`, and in `TestQuietClients` the story of a client that reaches only its node.
