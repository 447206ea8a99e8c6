# Two bridges judged an orphan differently, and changes waited for the archive

**Found by** [an independent check](../../checks/check-bridges-and-consumers.md#what-is-left), on a log in memory.

**How it showed.** On a restored log, a message landed after its `AE`. A change got `AR` while the archive was away, a year after the restore. On any log, so did a reply that kept another hospital's control id.

**Cause.** Digests had no times, and no type of another hospital's message, so the bridge read entries. To spare those reads it judged only what was written before its own start. So two bridges had two rules.

| Option | |
|---|---|
| Judge by the era's first block in place of the bridge's start | Bridges agree. But a site that goes on in the old era has its orphans pass, and changes still wait for 15 hours, or for good if their ORC-9 is old |
| A note of when each hospital entered the era | The note itself goes to the archive |
| Times in the digests, and no bound | A `CA` and an `NW` of one second that had waited in a queue would get `AE` for ever after a restore |
| **Times in the digests, and the era's first entry plus a week as the bound** | Built. The bound is asked for only when the times would refuse a message, so a sound one needs nothing that is archived |

**The stored form.** A bridge of 55d34d04 refuses a digest of another kind, or with bytes left over, and a node that is rolled back serves what it has. A new kind would so have stopped those bridges.
The times go in further controls with even tags, which match no order. That adds 44 bytes to the 79 of the pinned example.
Another hospital's digest gains one byte, which those bridges never read. A new node takes a copied digest in either form.

**Cost.** On a restored log, a message about an order that the patient has already costs a lookup, for good. A new order number costs none, where it did for 15 hours after each start.

**Left.** A message with the very time of its cancellation needs that entry, for the time of its append. Digests that 55d34d04 made have neither addition.
A site that goes on in the old era for over a week is still open; a bridge that started later than that did cover it.

**Tests.** `TestOnARestoredLogEveryBridgeJudgesAMessageAlike`, `TestOnARestoredLogAChangeDoesNotWaitForTheArchive`, `TestAReplyThatNamesAnotherHospitalsOrderNeedsNoEntry`, `FuzzAStoredDigestKeepsItsWord`.
