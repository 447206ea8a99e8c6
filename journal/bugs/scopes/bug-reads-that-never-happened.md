# After a restore, the report told of reads that never happened

**How it showed.** Two independent checks restored a log, and gave a position to another patient's order (V03, O17). Whoever had read that position before was listed as having read the new order.

**The cause.** A record had positions and no era.

**The fix.** A batch with positions begins with a preamble that has its era, and an entry counts only for a batch of its own era or a later one. The preamble has the form of an empty receipt, so keepers of 0a5b7b2 take the batch and list nothing more.
A batch of 0a5b7b2 has none. It is left out only for an entry of a later era than 0 that is over ten minutes younger than the batch.

**Not chosen.** The era in `purpose` would have been shown as a purpose by acceptors that are yet to be upgraded.

**The test.** `TestAReadOfAnEarlierEraGaveNoEntryOfALaterOne`, `TestAReadWithNoEraIsJudgedByItsTime` and `TestTheRecordsThatTheReleaseWroteAreListed`.

**The cost.** One more event in such a batch. Reads of entries that were given up cannot be matched to a patient, and the recovery's `missing` line says so.
