# What a node's key may do

**Problem.** [The review of access](../checks/review-of-access.md) found that the rules held against clients' keys only. But every hospital
runs a node. With its key it could write as any other, replace members in any operator's name, and depose the leader.
The options below were reasoned about. Only what gives a figure was measured.

## Whose an entry is

| Option | Trusted for others' entries | Cost |
|---|---|---|
| writers sign each entry, and acceptors check | no one | a signature for each entry, at every acceptor |
| every gateway shows a delegation, in each batch | the leader, and each node that a client has used | curl works only at its own hospital; a change to the path of every batch |
| only seated members speak for others | seven to fourteen nodes | no one can append at another hospital's replica |
| **that, and delegations for the rest** | the same, and a node that a client chose | one signature a stream; one look at the roster for each batch and each request |

Failing over to an acceptor needs nothing new, so curl and other languages keep working. The first version gave a delegation
to whichever node the client picked. But it picks from unsigned lists, so a corrupt replica could have had itself picked. Now
only a node that the caller named gets one. A stream ends with its delegation, or one hour would have been for ever.

The leader drops the whole of a batch that has one foreign entry. Had it named the batch and skipped that entry, acceptors
could have filled the block with the forgery in place of the true one, failed its check, and had to fetch every block.

A node now shows its client's certificate instead of naming a hospital. Each made-up name used to get a share and limits
that were never forgotten.

## Operators' actions

A warrant signs the deed in words, with members' names. Signing keys would have left it to a node's unsigned list to say
which key is whose, and a newcomer may not be in any list yet. The number that already kept a late replacement from undoing
its cancelling is under the signature, and so stops replays too.

Self-healing stays the leader's word. Having a majority sign that a member has failed would add a statement and a round of
messages, against a leader that can stop the log in other ways. Every node does hold it to one swap, to a spare.

The log cannot tell that a bare key is an operator's, so it cannot ask more of such a revocation. Instead it counts the
hospitals that have revoked each key, and a server, which sees the certificate, refuses an operator at two. Having the root
key sign would have brought it online for each departure. The price is that a stolen operator's key works until two have acted.

## Who may lead

Going by the committed roster is simple, but rosters can be old. Three cases needed care:

- **A true leader that the roster does not seat.** Its pulse wakes the node, which fetches and then believes.
- **A released founder, and a new node whose roster is still genesis.** This was not foreseen: the simulator's thief held such a
  node for good, and so blocked a replacement. A node now also fetches, once a second, from a rival leader that is ahead of it.
- **A node that was down when it was released** can fetch nothing. It reports an unknown leader's word on that, but does not act on it.
  [The second review](../checks/review-of-access.md#a-second-review) narrowed who believes that word.

Proving the seat in each message, by a charter, would not have helped: a node that lacks the lineage cannot check one.
The simulator then passed 3,000 seeds.

## Memory

Calls were counted, but not while their answers waited on a client that does not read, and refusals not at all. Each could
also hold 4 MiB of unread request. Allowing far fewer connections would have bounded that too, but a node that passes calls on
has one for each hospital. So unread requests are dropped when the answer begins, and answers and refusals count until they are taken.

One key with 64 connections, and 900 unread answers on each, took a node to 1,880 MB before and 250 MB after: one run each, on a
shared 32-core virtual machine. Other ways of holding memory were only added up.
