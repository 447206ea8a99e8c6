# A cancelled replacement was carried out

**How it showed.** An independent tester of the operator's tools asked for a replacement while there was no quorum, and then cancelled it. The cancellation exited with 0 at once.
When the quorum came back, the replacement was made, and the log's actions had no cancellation. That broke promises 49 and 62.

**Cause.** A node said "done" whenever the membership was already as a request wanted it. The earlier request was still waiting, and nothing in the log stood in its way.

**Fix.** A `cancel`, `add`, `remove` or `replace` that finds nothing to do is done only once the log has it. It then counts as a decision on the members that it names, so an earlier request is refused as overtaken.
If the earlier one lands first, the later one is refused, and the operator is told to make it again.

At first a command that named a leaver only watched its departure. Another tester had two nodes that were catching up take an old release for the new one, and say "You may switch off" of an acceptor.
Every such command now waits to be in the log (`TestANodeThatCatchesUpTakesNoOldReleaseForANewOne`).

**Test.** `TestARequestThatFindsNothingToDoOvertakesAnEarlierOne`, whose three cases fail without the fix. In the tester's script the cancellation now exits with 75, and the log records its refusal.

**Cost.** To repeat a command takes a quorum, and adds a line to the actions. A repeated `replace` counts as a decision on its newcomer, so another operator's request that names that node, and is still waiting, is refused as overtaken and must be made again (an independent tester showed this; `TestKnownBugARepeatedCommandHasAWaitingRequestRefused`).
The refusal said that the node's roles had changed, which was false. It now says that they have changed or been confirmed.
To confirm no one when a command names a leaver would spare that request. But the repeat could then end with "You may switch off", and an earlier `replace` give the leaver its roles again. So the refusal stays.
This is a rule of the replicated state, and is part of protocol version 6.
