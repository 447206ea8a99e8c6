# A delivered mark covered an order that had been left out

**Found by** an independent check of the connectors (Y03).

**How it showed.** An operator left a refused order out, by `--skip` or by moving its file away. A conflicting order on the next mark got `AA`.

**Cause.** Only a raised cursor or a changed filter moved a mark's start.

**Fix.** With a cursor, the folder `CURSOR.unshown` names each message that has waited and not been accepted. A mark is mended as it is sent, to start after the patient's last such message. With a consumer, marks start after the last skipped id, and its record's `from` moves there too, so that this outlasts the flag. They also start after all that a cursor which it took over had left out.

A consumer that takes a cursor over begins after all that the cursor left out. That failed other patients' marks, as an independent check of the fix found (F10).
So an instance that has the cursor's files takes each patient's start from them. One without them still refuses too much, since the record has one start for all.

**Cost.** One more sync for each message that waits. After a `--skip`, every patient's mark fails on entries from before it, and the sender must look the patient up.

**Test.** `TestNoMarkCoversAMessageThatWasMovedAway`, `TestNoMarkCoversASkippedMessage`, `TestTheBeginningMovesPastASkippedEntry`, `TestAConsumersMarkCoversNothingThatWasMovedAwayFromItsCursor`, `TestAMessageThatWasMovedAwayFailsNoOtherPatientsMarkAtAConsumer`.
