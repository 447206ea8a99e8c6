# A slow message was given up after one stall

**Found by** an independent check of the connectors (D53).

**How it showed.** A listener took 6 s over one order, and stalled once. On a busy feed the order was sent again and again, and given up.

**Cause.** [An earlier fix](bug-silent-retries-held-a-cursor.md) cut each retry short for a new message, so none had its 30 s.

**Fix.** Every third retry has its whole time, and so does the last before a message is given up. A round ends its silent retries once a new message waits.

**Not chosen.** Counting only whole retries as strikes would hold up the feed three times for each silent message.

**Cost.** A message that is never answered holds up other patients for 30 s once more.

**Test.** `TestASlowMessageGetsItsWholeTimeOnABusyFeed`.
