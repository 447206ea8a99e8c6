# The HL7 bridge answered `AE` for a message that was in the log

**How it showed.** An independent tester of the clients lost an answer, and sent the message again. It got `AE` if the network stalled for 30 s inside the frame, if another message of its batch was unfit, or if an earlier one of its patient was refused.
The prescriber would order it again. That broke promise 55.

**Cause.** In each case the bridge refused the message without looking for it.

**Fix.** A stalled frame gets `AR`. A message that a batch leaves untried is looked up, and gets `AA` if it is there. If the log does not answer, every refusal of the batch becomes `AR`.

**Test.** `TestAFrameThatStallsIsToBeSentAgain` and `TestAResendThatABatchLeavesUntriedIsNotToldThatItFailed` fail without the fix. The tester's script passes too.

**Cost.** A refused batch takes a lookup for each untried message, and a quorum.

## A copy that was still on its way

**How it showed.** By reading, with a faked log, and then on real processes, with one bridge's packets held back. An order got `AR`, and was sent again in a batch with a refused message. The lookup did not find it, so it got `AE`. Its first copy then landed.

**Cause.** Only an entry of the patient keeps such a copy out. Most refusals rest on one: a clash of control ids, a cancellation, or the winner of a condition.
Two do not: that of a message which a batch leaves untried, and that of a mark which is older than the index. The second needs the index to lose entries between the two tries.

**Fix.**

- A batch's messages before the first unfit one are tried. A sender that keeps its order has its resends there. So no batch gives it a false `AE`, at any bridge.
- A bridge remembers each append whose outcome it does not know, until it appends again for that patient. Such a message is tried wherever it stands in a batch.
  If its mark has become too old, the bridge goes on from where the first try had judged it.
- An untried message first waits for a copy that the bridge is trying for another connection.

The first of these would take half a message, if a line of its note began with `MSH`. So unless BTS-1 gives the count, a message is held back if the unfit part may be its rest.

**Tests.** Those in `stray_test.go`, and `TestNoMessageOfABatchIsTakenWithoutItsRest`. `TestAResendIsNotRefusedForALaterMessageOfItsBatch` is the case that first showed it.
On real processes the order now gets `AA`, and is in the log once: first in its batch at a second bridge, and behind a merge at the same bridge. Behind a merge at a second bridge it still gets `AE`, and lands.

**Cost.** A batch with an unfit message used to append nothing. Now it may append its first part, so its sender must read every acknowledgement, as it already had to.
`TestBridgeTakesBatches` was changed to match. The bridge keeps 32 bytes for each unknown append, and at most 16 of those for each of its 65,536 slots.

**[An independent tester](../../checks/fixes-tried-bridge.md)** broke it twice. A note with a blank line before a quoted header was cut short, and got `AA`: any run of line feeds now holds it back.
And a copy that was still waiting for its turn in another batch was not waited for (`TestARefusalWaitsForACopyThatIsQueuedInABatch`). The check that `TestBridgeTakesBatches` had lost is back.

## What is left

The resend goes to a bridge that does not remember the first copy, while that is still on its way, and one of these holds:

- It is behind a refused message, which the guide forbids, or is held back as above. `TestKnownBugAResendBehindARefusedMessageCanLandAfterItsRefusal` shows it.
- Its mark has just become too old. Or, by reading, this bridge's window reaches a clash or a cancellation that the first bridge's did not.

That bridge sees the same batch and the same log as for a new message. So each cure applies to every refused batch, with no fault at all.

### Five cures that were built, and undone

Each was run against the faked log of `stray_test.go`, and not on real processes. Each ended the known case, and each caused a new bug that needs no fault.

| Cure | What it broke | Test that fails |
|---|---|---|
| Answer `AR` to each untried message | The sender sends it again, as the guide says. A replacement then lands without its refused cancellation, so the patient has both orders | `TestAMessageBehindARefusedOneIsNotAskedForAgain` |
| Try the message | The same replacement lands at once | the same |
| Answer `AR` to the refused message too | The sender never gets past the batch. One lost condition would stop all its orders until a person acts | the same |
| Keep the copy out with an entry under the patient's key | That entry fails other writers' conditions, and every delivered mark. And a first bridge that is still trying looks again, and lands the order after all | `TestARefusedBatchFailsNobodysCondition` |
| The same, and every bridge refuses the message that the entry names | The conditions fail as before. And once the batch is corrected, its untried messages are refused for good | that one, and `TestAMessageThatWasNotTriedMayBeSentAgain` |

The first three give no wrong answer. We judged them worse all the same: they double an order or stop a sender after an ordinary refusal.
The old bug needs a lost answer, another bridge and a refusal together, and mostly a sender that breaks the guide's order too.

### Why no cure keeps the rules for batches

An untried message must end with `AA`, with `AE`, or with neither. `AA` lets it pass the refused message, and neither stops the sender. That leaves `AE`.

`AE` is true only if no earlier copy can land. Waiting does not show that: an entry has no deadline, and a paused process or a slow link can hold it for any time.
A copy may even be on its way to the first bridge still. That bridge then gets the same bytes, and sees the same log, as when the sender has corrected its batch and sends the message again.
It must take the second, so it takes the first.

So a whole cure must refuse those bytes for good, as the fifth does. It needs a new kind of entry in patients' charts, which every reader and every condition must know to pass over.
And senders must give each untried message a new control id. That changes what the log stores and what senders must do, and was not built beyond the trial.
None of the five was tried on a mark that has just become too old.

A batch whose envelope is wrong gets one `AE` that names no message. It says nothing of earlier copies.
