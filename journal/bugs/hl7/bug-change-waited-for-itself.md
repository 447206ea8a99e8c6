# A message that cancels and places waited for itself

**Found by** an independent check of the fixes to the HL7 bridge (L71).

**How it showed.** The message was twice in one batch, behind a refused one. Sent alone, it then got `AR` at every resend.

**Cause.** Its first copy counted as a missing cancellation ahead of the second, and both copies have one note.

**Fix.** A message is never held behind one with its own sender, control id and patient.

**Test.** `TestAChangeOfOrderThatIsRepeatedInABatchDoesNotWaitForItself`. **Cost.** None.
