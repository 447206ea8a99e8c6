# Does the peak last with two stores, on separate machines?

## The question

Release `55d34d04` stopped after 70 s of 120,000 appends a second on 75 machines: its one store sent eight times the log, uploads starved, and four disks filled.
On one machine the new design sends about twice the log, at 10,000 a second. One machine cannot carry the peak beside two stores and nine disks, so it leaves this open:

**With two stores on machines of their own, does the log take 120,000 appends a second for ten minutes, while two acceptors are replaced every 20 s, with nothing unacknowledged or wrong, and with level disks?**

Sixteen hospitals are enough for that, since the stores' work depends on the log's rate and not on who writes.
