# A new order passed a well-formed cancellation with a wrong patient

**Found by** reading [the fix for a refused one](bug-wrong-patients-cancellation-held-nothing.md).

**How it showed.** A batch cancelled Ann's order under Bob's number, and placed her new one. The new order got `AA`, and both were open.

**Cause.** Patients' messages are appended side by side, and holds were decided only afterwards, for cancellations that had not been taken.

**Fix.** Before anything is appended, the bridge looks up the patient of each cancellation that another patient's new order follows. If he has no such order, it looks up those other patients.
One who has that order open gets a note that holds her new orders. Earlier messages of the batch count as if they had landed. A held order no longer stops the batch's other patients.

| Not chosen | Why |
|---|---|
| `AE` for the cancellation | That would rest on an absence. A copy that was sent alone may still land, and `AE` would then be false. And if Bob's order is older than the index, it would stay live |
| One patient at a time | A cancellation with no condition is taken, so there would be nothing to wait for |

**Cost.** One lookup for each patient with such a cancellation, sixteen at once. It was not measured. While the log is away, such a batch is hung up on, and not answered `AR`.
The misdirected cancellation is stored under Bob, so only her order's `AR` tells the sender.

**Test.** `TestAReplacementWaitsForASoundCancellationWithAWrongPatient`, and the others in `internal/hl7/misdirected_test.go`.
