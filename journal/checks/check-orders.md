# An independent check of HL7 digests, and of a new node's index

Of commit c72f2d6a.

## Found

- **A growing index cut every Go and JSON lookup short, unasked.** The answer had a mark and no error. By its code, a consumer that then found no record took itself for new,
  and `Update` failed with `ErrIncomplete` where a wait would have done. Now only a caller that sets `partial` gets such an answer: `kestrel lookup`, which gives no mark with it, and the console, which warns.
  Python, gateway-only nodes and the released programs never asked for one.
- **Any hospital could use the pause on a flooded key to hold up another's ordinary orders.** It is [removed](../bugs/hl7/bug-flood-kept-orders-out.md), with the test that was switched off. The flood is a known issue again.

## Messages under faults

Three acceptors, one of them of 0161e2d, and two replicas of the bridges' hospital. Three bridges, one of 0161e2d. Six senders raced two copies of each message to any bridges,
with cancellations, reused control ids, plain and delivered marks, and old resends. A few patients were far busier than the rest. A third of the sends hung up after 20 ms.

Meanwhile replicas were killed, paused, wiped, robbed of their index or their digests, and rolled to 0161e2d and back. A bridge was paused and another killed, and the archive was taken away. Then the log was restored into a new era.

There were 9,061 sends of 3,390 messages, and 1,879 landed. None landed twice, after an `AE`, after its cancellation or against its condition, and each of 3,824 `AA`s named the true position. One run.
Orders all but stopped while the hospital's only running node had lost its index and the archive was away. That is a known issue.

## A new replica on an old log

Seconds from its start, with the work on old logs merged in. Three acceptors, a folder for the archive, four busy cores, one run each.

| | 30,000 blocks | 300,000 blocks |
|---|---|---|
| Conditional append, or a lookup from where it joined, in any case below | 1.0 | 0.9 |
| Whole lookup, with a sibling to copy | 1.3 | 2.9 |
| First answer to a lookup from 0, with no sibling | 7.3, whole | 31.8, half the log |
| Whole lookup, with no sibling | 7.3 | 66.9 |
| First answer, with no sibling and the archive away | 31.3, partial | 31.1, partial |

With a sibling and the archive away, the index is copied, but a lookup of entries that are only in the archive fails.

## Tests

The changed tests are as strict as before. The new ones passed raced on busy cores: the one on real nodes 3 times, and the others 6 to 74 times.
