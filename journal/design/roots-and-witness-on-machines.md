# Does the peak still last, with the roots and the witness?

## The question

[The last ten minutes on machines](two-stores-on-machines.md) missed one target: the stores sent 2.9 times the log, where 2.5 are allowed. [The cause](../bugs/scopes/bug-sweep-fetched-what-retention-dropped.md) is mended.
Since then every node also hashes the index into the state, each release waits for both stores, each segment has a fourth object, and a third hospital reads what a new deal leaves behind.
One machine cannot carry the peak beside two stores and nine disks, so it leaves this open:

**At 120,000 appends a second for ten minutes, with two acceptors replaced every 20 s, do the stores send at most 2.5 times the log, with every release within 10 s, and nothing unacknowledged or wrong?**

The same 32 machines and sixteen hospitals are enough for that. A short run comes first, and a second with the pharmacies' checks beside the appends, which have never been measured at the peak.
