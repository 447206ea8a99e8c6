# Messages that waited behind a training message were never delivered

**Found by** an independent check of the connectors (Y01).

**How it showed.** A patient's real messages waited behind a refused training message. The HL7 bridge was started again without `--allow-training`, and passed over them.

**Cause.** A new holder learns which key waits from the waiting entry itself, and saw only the entries that its filter chose.

**Fix.** It reads the waiting entry whatever the filter says, and leaves out only that entry.
The first fix then sorted the queue from another goroutine. An independent check of it (A07) lost five orders of a batch in progress. Only the worker moves the queue's entries.

**Cost.** None.

**Test.** `TestEntriesBehindOneThatIsNoLongerChosenAreDelivered`, `TestAKeyThatEndsItsWaitMovesNoEntryOfADeliveryInProgress`.
