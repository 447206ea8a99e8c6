# One writer took a node over 1 GiB with tiny entries

An independent check found three ways, each with one writer's key, on a node of one acceptor and two cores. The figures are the node's peak memory.

| How it showed | Cause | Fix | After |
|---|---|---|---|
| 60 calls of 512 KiB, ended at the same moment: 1,066 MiB. In JSON, 40 calls: 1,441 MiB | A request could have 262,144 entries, and two bytes of each took 150 once decoded | A request that is not a stream's message may have 4,096 fields or list elements | 155 MiB |
| 2,500 batches of one-byte entries: 954 MiB | A waiting call was charged only its encoding | Each entry of a batch or a `Trace` counts 512 bytes more | 545 MiB |
| 64 streams whose answers were not read: 1,439 MiB, or 1,057 with invalid entries | Unread answers were limited only for each stream | A key's streams may be owed 262,144 together, and a hospital's twice that | 602 MiB, and 280 |

**The tests.** `TestACallWithTooManyPartsIsRefusedBeforeItIsDecoded`, `TestACallsEntriesCountAtTheirDecodedSize` and `TestUnreadAnswersOfAllAKeysStreamsCountTogether`.

**The cost.** A key can have 21 full batches of 1 KB entries in progress at a node, where it could have 32. Two streams of one key that send and never read can hold up its other streams at that node.
Each is cut off 30 s after its answers stall, but they may stall in turn, so more of them hold it up for longer: an independent tester's four did so for 87 s.
The wait ends with those streams. One key cannot hold up another, but two together can use up their hospital's room.
