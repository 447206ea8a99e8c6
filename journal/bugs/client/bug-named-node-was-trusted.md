# Naming another hospital's node gave it the client's trust

**How it showed.** A known bug's test had the named node leave an order out of a lookup, and the client gave the short history with no error.
`--node` and Python's `trust_node` meant two things at once: use this node, and believe it. A person who names a node to get round a firewall asks only for the first.

**The fix.** The name gives trust only to a node of the client's own hospital, which signs for that hospital anyway. For another hospital's:

| An answer with no proof | Now |
|---|---|
| a lookup, or a scoped read | that node is asked first, and then others, as if none were named |
| a filtered read | the client checks the outlines |
| "these entries are gone" | a second hospital must agree. If it has the entries, the call fails as unavailable. To read on there would hide the named node's fault from whoever examines it |
| a writer's last entry, and the records of access | two hospitals |
| "your resend conflicts", with no receipt | the outcome is unknown, since a tied packer has no second node to ask |

**Not chosen.** To refuse `--node` at another hospital would take away the means of examining a node. To send every refusal to a second node would hide a node's own, such as a shut-out, which is what the caller came to see.
So a named node may still decline a call, and its status is still its own.

**What is left is a limit** (`TestLimitTheOnlyNodeAskedCanLeaveAnEntryOutOfALookup`). A plain JSON caller talks to one node and checks nothing.
An HL7 bridge takes its own node's word, and that node could make the bridge's conditions pass whatever a second hospital said.

**The tests.** `TestNamingAnotherHospitalsNodeDoesNotLetItLeaveAnEntryOut`, `TestNamingAnotherHospitalsNodeDoesNotLetItCallEntriesGone`, and Python's `test_no_two_acceptors_can_hide_an_entry_though_one_is_named`.
