# A node's word lapses unless acceptors endorse it

## The problem

Some answers have no proof: that entries are gone, that a scoped read left nothing out, that a call is refused. A client takes those from its own hospital's node alone.
[A quiet client](quiet-clients.md) hears of the members from that same node, and asked an acceptor only every 2 to 4 minutes. So a thief with a revoked node's key could make it skip orders for that long.
A client that had just become busy had the same hole for up to 5 s, however old the revocation. One that was cut off from the acceptors had it for ever.

## Options

| Option | Verdict |
|---|---|
| Visit an acceptor every 15 s | 10,000 clients would make 670 handshakes a second. Judged by arithmetic |
| Ask an acceptor before each answer that rests on the word | A handshake on the path of each such call. Kept as the fallback |
| Push the acceptors' signed heads | A head has no time, and says nothing of the node. An idle log makes no new one |
| Push signed lists of the members | Kilobytes to each stream every 5 s, where one key is in question |
| A nonce from each client | The idle client must then write, and the node gather them |
| **Push two acceptors' signatures on the node's key and the time** | Chosen, as TLS staples OCSP. 272 bytes and two checks for each client every 5 s. Two calls for each node, and none while it has no such stream |

## The rule

The word of the hospital's node counts alone for 15 s after an acceptor that the client drew at random has listed it, or after two hospitals have endorsed it. The node picks the endorsers, which is why it needs two.
The own hospital's acceptors count only if they are a majority. An acceptor with no leader endorses nothing, since it may have missed the revocation.

**The client's clock need not be right.** One that is an hour behind would take hour-old endorsements. So each list has its acceptor's time, and the client goes by the foremost that it has read itself.
The visit every 2 to 4 minutes stays. It sets that clock again, and it is what shows a hidden fork.

**A lapse starts nothing by itself.** In a loss of the quorum all endorsements lapse together, and a dial from each client would be the storm that quiet clients ended.
Only a call that wants the word has an acceptor asked, and it goes by two hospitals meanwhile. An acknowledgement has its proof, and wants no word.

## What it costs

While a hospital is cut off from all others for over 15 s, its clients no longer believe their own node alone. `--node` names a node that is believed regardless.
Nodes of `55d34d04`, and gateway-only nodes, send no endorsements, so their clients use the fallback. So does a quiet client that only looks up: that is one more handshake for a lookup, and was not measured.
Python has no stream, and asks the acceptors at any call that comes 10 s after it last did. But it kept their last lists for ever if it reached none. Those now lapse too.

**A wrong guess** was that every client reaches some acceptor. Two tests have one that reaches only its own, and it never had a word. So a new client gives its node the first 15 s,
the node's lists carry endorsements as its news does, and a client that has read no acceptor's clock goes by its own.

**Two handshakes at a start** were not built. A new client has read no acceptor's clock, and has no fresh charter to say who may endorse. It would have to trust its own clock, or a replay would pass.

**Tests.** `TestARevokedNodesWordLapsesThoughItKeepsTheNewsBack`, `TestOnlyFreshEndorsementsOfTwoOtherHospitalsKeepANodesWord`, and in `TestQuietClients` the story of endorsements beside the idle one, which is unchanged.
