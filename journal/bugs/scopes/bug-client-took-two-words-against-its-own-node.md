# A client took two acceptors' word against its own node's

**How it showed.** An independent attempt to hide a cancellation had every source withhold it (K28). The scoped node stopped, and its client went to two acceptors. A lookup, or a read from the middle of the log, then lacked the entry with no error.

**The cause.** The node knew from the outlines which entry was owed, but said so only in the text of an error.

**The fix.** The failure names the entry. Each client, Go and Python, remembers those that its own hospital's node names, and takes no page or history that leaves one out. A read tries the other nodes, and a lookup fails as unavailable.

**The test.** `TestNoOtherNodesAreBelievedAgainstTheOwnNodeThatAnEntryIsOwed`, `test_no_others_are_believed_against_the_own_node_that_an_entry_is_owed`, and `TestNothingIsDeliveredPastAnEntryThatEverySourceHides` for the node.

**What is left.** A client that never hears from its node still takes two other hospitals' word: if the node is down, or if the sources keep it waiting for longer than the client does.
That takes two lying hospitals, against which the threat model promises nothing. `TestKnownBugTwoAcceptorsCanHideAnEntryWhileTheScopedNodeIsSilent` shows it.
To believe no two acceptors would stop a hospital's lookups whenever its node is down, against promise 73.
