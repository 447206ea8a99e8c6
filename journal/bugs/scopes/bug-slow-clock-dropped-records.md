# A slow clock had a node's records of access dropped early

**How it showed.** In a log that discards, a batch may go once it is older than every entry that is kept. A node whose clock was a day behind signed batches that were a day old at birth.
Acceptors that were beyond `max_bytes` dropped them, while the entries that they told of could still be read.

**Cause.** Two clocks were compared: the signer's, and the leader's in the blocks.

| Option | |
|---|---|
| A height in each batch | A new format, which older keepers refuse |
| Go by when the keeper received the batch | That must be stored and copied with each batch, and the keeper's clock may be slow too |
| **Date a batch no earlier than the signer's last block** | Built. Both sides of the comparison are then the log's time, and no format changes. Each event keeps the time of the node's own clock |

A gateway-only node has no block, but what it gives is on the record of the acceptor that it asked. Batches that earlier releases have signed keep their dates.

**Test.** `TestASlowClockHasNoRecordDroppedBeforeItsEntries`.
