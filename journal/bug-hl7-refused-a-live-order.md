# The HL7 bridge answered `AE` for a message that was in the log

**How it showed.** An independent tester of the clients lost an answer, and sent the message again. It got `AE` if the network stalled for 30 s inside the frame, if another message of its batch was unfit, or if an earlier one of its patient was refused.
The prescriber would order it again. That broke promise 55.

**Cause.** In each case the bridge refused the message without looking for it.

**Fix.** A stalled frame gets `AR`. A message that a batch leaves untried is looked up, and gets `AA` if it is there. If the log does not answer, every refusal of the batch becomes `AR`.

**Test.** `TestAFrameThatStallsIsToBeSentAgain` and `TestAResendThatABatchLeavesUntriedIsNotToldThatItFailed` fail without the fix. The tester's script passes too.

**Cost.** A refused batch takes a lookup for each untried message, and a quorum.

**Still open.** By reading, a copy that got `AR` may still be on its way when the lookup is made, and land after the `AE` (`TestKnownBugAnUntriedResendCanLandAfterItsRefusal`, with a faked log).
Only an entry of that patient would keep it out. Always answering `AR` would let a dispense be sent again without its refused order. Taking the messages before the first unfit one would close it for a sender that keeps its order,
but the guide promises that such a batch appends nothing. That was not tried.
