# A client took two acceptors' word against its own node's

**How it showed.** An independent attempt to hide a cancellation had every source withhold it (K28). The scoped node stopped, and its client went to two acceptors. A lookup, or a read from the middle of the log, then lacked the entry with no error.

**The cause.** The node knew from the outlines which entry was owed, but said so only in the text of an error.

**The fix.** The failure names the entry. Each client, Go and Python, remembers those that its own hospital's node names, and takes no page or history that leaves one out. A read tries the other nodes, and a lookup fails as unavailable.

**The test.** `TestNoOtherNodesAreBelievedAgainstTheOwnNodeThatAnEntryIsOwed`, `test_no_others_are_believed_against_the_own_node_that_an_entry_is_owed`, and `TestNothingIsDeliveredPastAnEntryThatEverySourceHides` for the node.

## With no word from its own node

A client that never heard from its node still took two other hospitals' word: if the node was down, or if the sources kept it waiting for longer than the client did.

| Option | Verdict |
|---|---|
| Believe no acceptors without the own node | It stops a hospital's lookups whenever its node is down, against promise 73 |
| Ask every acceptor | One silent acceptor would cost each lookup a timeout |
| **Join most acceptors' answers** | Chosen. Each entry has a proof, so one honest answer makes the whole complete. A majority that is all corrupt could fork the log anyway |

`client/panel.go` and `python/kestrel/panel.py` hold the rule, for lookups and for reads. A node of the client's hospital that answers late still ends the search.

**The cost.** With seven acceptors, four are asked where two were, one after another, and each sends its entries and records the call. That is counted, and was not timed.
A client with no node of its own now needs most acceptors in reach, as a fresh lookup always did.

**The tests.** `TestTwoAcceptorsCannotHideAnEntryFromALookupWhileTheScopedNodeIsSilent`, the same for a read, and `test_no_two_acceptors_can_hide_an_entry_though_one_is_named`.
They have five acceptors. The known bug's test had three, of which two liars are a majority.
