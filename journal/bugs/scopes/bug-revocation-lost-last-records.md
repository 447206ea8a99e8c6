# A revocation lost the node's last records

**How it showed.** An independent check revoked a replica, and then stopped it (K07). A read of five seconds before was never listed.
And each running node that was revoked left a `missing` line in every later report (K46).

**The cause.** A read that goes on is signed once a minute, a chain is closed only at a stop, and no keeper takes a revoked key's records.

**The first fix** had the node that is handed a revocation ask the member for its records. What the member gave after that was still lost (K7), and its chain stayed open.
It did nothing if the request went to a node with no right to a seat.

**The fix.** That call now carries the signed request, if no further hospital's is needed. So any node may make it. The member then marks each batch as final,
and gives an answer only once most keepers have its batch. After the revocation they refuse, so it gives nothing. If a keeper still takes a batch a minute later, the request has failed, and the chain is open again.

**That fix widened another bug.** A closed run stays closed through a restart only because a node's first answer needs a quorum. An independent check of the fix asked whether that is so.
A lookup with `as_of` needed none, so a revoked node that was started again answered it, and the report passed for whole. Now it waits as any first read does: `TestANodeThatHasReachedNoQuorumAnswersNoLookupAsOfAMark`.

**Not chosen.** To take records from a revoked key would let a thief write lines in the node's name, or close a chain that has a true gap. To stop serving at the call would stop a node for a request that fails.

**The tests.** `TestAllThatANodeGivesAsItIsRevokedIsListed`, `TestANodeWhoseRevocationFailsNeedsNoKeeperLater`, `TestANodeWithNoSeatGetsRecordsClosedOnlyWithTheirNodesRevocation`
and `TestANodeIsAskedForItsRecordsBeforeItsRevocationIsHandedIn`.

**The cost.** The revocation of a silent node takes a second more. After a request that fails, the node's reads need most acceptors for a minute, and then one, once.
The minute is a timer, since a node that hears nothing cannot tell a lost request from its revocation.
A corrupt node with the right to a seat, and its operator, can keep another node in that state.

**What is left.** A node that is dead, cut off or of `0a5b7b2` is not told, and a gateway-only node heeds only its own hospital's request. Its `missing` line is true, and is shown for later patients too.
By reading, a revoked acceptor that is started again can still give a writer its own entry, as the proof of a conflict, with no line.
