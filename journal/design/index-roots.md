# The log commits to its index

## The problem

A new node copied its index from another node of its hospital, used it at once, and [compared it with the log in the background](../bugs/storage/bug-copied-index-is-unchecked.md). That took hours, and never ended for discarded outlines.
In a test the source left out every row, and the new node called 0 entries of 200 a patient's whole history. A pharmacy would have dispensed on that.

## The options

A model of each, at 120,000 rows a second:

| | Cores | |
|---|--:|---|
| a Merkle map of 16 million leaves, with a root in every block | 0.65 | 5 ms before each vote |
| sorted runs, without the merges' I/O | 0.13 | a proof from each run |
| **a hash chain for each of the index's 65,536 buckets** | 0.03 | 2 MiB of state, and no root is needed before a checkpoint |

## What was built

`internal/stretch` has the chains, and `state/index.go` says what a row is. The index and the state take their rows from that one function. Milestones are rows too, since a table cannot tell them from keys.

- **Rows wait in a batch of 32,768.** A full batch is summed on a goroutine, and whoever needs the result waits for it. The next batch waits for the last, so none pile up, and no result depends on timing.
  Summing in the loop would have cost 0.35 ms before each vote, or 11 ms before one vote in thirty.
- **A snapshot has the sums as of the last batch, and the rest as rows.** So a checkpoint sums nothing, and a quiet log's checkpoints share the 2 MiB. A log with under 32,768 rows has no sums at all, which keeps the simulators cheap.
- **The root is in the state, and not in the control records.** The checkpoint's hash covers it, and only nodes read it. So no block changed.
- **A stretch ends early when one first byte has 2^21 rows**, twice its usual share. Otherwise one busy key could put 268 million rows in a bucket, and no node could check that in memory. Now no part is over 51 MB.
  By arithmetic, a key with a tenth of the peak makes 9 MB of roots a year, and one with all of it 87 MB.
- **A copy is checked as a whole stretch**, in the staging files, before the table takes it. The open stretch is checked against the node's own state, as if it ended there. The pages kept their format, so `55d34d04` still copies keys from a new node.

| Measured, three runs on a busy machine | |
|---|--:|
| before each vote: noting the 1,020 rows of a block of the peak (`BenchmarkNotingABlocksRows`) | 0.09 ms |
| beside the loop, at the peak (`BenchmarkSummingABatch`) | 0.043 to 0.048 cores |
| a checkpoint, with the batch nearly full (`BenchmarkAfterAYear`) | 1.9 ms, and 576 KB of its head; half of each on average |
| the chunks after a year of the peak | 2.1 MB of sums, and 677 KB for 14,100 roots |
| closing a stretch then, beside the loop; restoring a snapshot | 5 ms each |

The model's 0.03 left out the milestones, and copying and hashing the 2 MiB for each batch. No run of a whole cluster at the peak has been made with it.

## What was given up

**Digests are no longer copied.** They are drawn from payloads, which the state never reads, and a pack's summary cannot change its format. The only check of a digest is to read its entry, and that is as much work as making it.
So a new node whose stores were all away answered `AR` for a patient with archived messages. It now [copies the entries](charts-on-the-node.md).

**Rows from before the switch are not copied**, since nothing commits to them. A table with an unchecked copy of `55d34d04` is built again. What `0a5b7b2` copied left no trace, so the changelog has a step for it.

## The tests

`TestANewNodeUsesNoFalseCopy` has six lies. Also `TestAFalseCopyGivesWayToATrueOneThoughTheOutlinesAreDiscarded`, `TestRowsFromBeforeTheSwitchAreNotCopied`, `TestNoDigestIsCopied` and `TestAStretchThatEndedEarlyIsCopiedByItself`.
