# A replacement landed without its refused cancellation

**Found by** an independent check of the bridges (K42).

**How it showed.** A batch cancelled warfarin and ordered apixaban, and got `AE` and `AR`. The engine resent the second alone, and both drugs stood.

**Cause.** Nothing in the log said that the order had been held back.

**Fix.** Before it answers, the bridge puts a note in the log for each order that is left behind a cancellation of its patient's. Every bridge then answers that order `AR` until the cancellation is in. See [the design](../../design/bridge-notes.md).

**Not chosen.** `AE` would be false once the cancellation is corrected. Holding every later message would keep out dispenses, which are facts.

A batch that [the log did not settle](bug-outage-freed-a-replacement.md) was at first left out.

**A check of the fix** had a cancelled dose or child lift a hold (BA01), and a number that was placed again bring one back (BA02). Only the corrected message, or a later cancellation of the same whole order, lifts it (`TestOnlyItsOwnCancellationLiftsAHold`, `TestAHoldStaysLiftedIfTheNumberIsPlacedAgain`).

**Cost.** A lookup for each message that places an order. An engine that repeats an `AR` for ever waits for a person.

**Test.** `TestAReplacementWaitsForItsCancellation`, `TestABatchWhoseHoldIsNotInTheLogGetsNoAnswer`.
