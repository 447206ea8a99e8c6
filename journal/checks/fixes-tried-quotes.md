# The fixes to quoted orders, the cursor and reads since a time, tried

An independent tester tried four fixes on real processes: [an order that a note quotes](../bugs/hl7/bug-hl7-quoted-order.md), [the bridge's cursor](../bugs/hl7/bug-cursor-left-behind.md),
[a read since a time](../bugs/storage/bug-since-a-discarded-block.md) and [a leaver's bare evidence](../bugs/storage/bug-bare-offer-released-leavers.md). None broke.
Four more were only read, and their tests run: the reason in an `AR`, a liar that sends one entry at a time, a node that named its own key, and the ports of `kestrel dev`.

**One older bug was found.** [A line of prose in a note had its whole batch refused](../bugs/hl7/bug-hl7-prose-spoilt-a-batch.md).

## What held

Each ran once.

- 12,044 random batches had quoted orders, quoted trailers, three kinds of line end, and a count or none. Each entry in the log was a message as it was sent, and was there once.
  None of those had got `AE`, and none with `AA` was missing.
- A bridge with a filter was stopped or killed 11 times under load. It delivered all 280 messages in order, repeated 5, and left its cursor at the log's end.
- 48 reads since a time, most of them around the first entry that was left, began at the right entry or rightly said "discarded". They asked old nodes, a newcomer, and restarted nodes.
- Three leavers with no good copy of a gap's evidence were kept for 90 s. They were released once their disks read again, and the earlier blocks could be read after they were erased.
- The cases that first showed the quoted order, the cursor and the read now pass.
- The new tests pass 20 times, and 3 times with the race detector. Each fails without its fix.

## Seen, and left

- With no count, a quoted order gets an acknowledgement of its own, which is `AA` if that order is in the log. So two messages got `AE`, `AA` and `AE`.
  Each is true of the control id in its MSA-2. A sender that matches them by their place would take the `AA` for its second message, which is not in the log. The guide now says to match by MSA-2.
  One plain `AE` for the batch would end that, but would no longer tell a resend that it is in the log. It was not built.
- The test of a node's own key does not notice if the node stops telling the limiter which key that is.

Reads since a time were not tried after a recovery, at a written-off gap, or while the archive was away.
