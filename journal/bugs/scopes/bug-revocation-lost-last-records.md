# A revocation lost the node's last records

**How it showed.** An independent check revoked a replica, and then stopped it (K07). A read of five seconds before was never listed.

**The cause.** A read that goes on is signed once a minute, and no keeper takes a revoked key's records.

**The fix.** The node that is handed a revocation first asks the member for its records.

**Not chosen.** To take records from a revoked key would let a thief write lines in the node's name.

**The test.** `TestANodeIsAskedForItsRecordsBeforeItsRevocationIsHandedIn`.

**The cost.** The revocation of a silent node takes a second more. What the node gives between that call and the commit is still lost, with a `missing` line. So is all of it if the request goes to a node with no right to a seat.
