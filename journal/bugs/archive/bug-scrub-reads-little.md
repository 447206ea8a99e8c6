# The scrub reads little of a busy log's archive

**A limit,** since [the archive has two stores](../../design/two-stores.md). Found by a review of the known issues (K17).

**How it shows.** In `TestLimitTheScrubReadsLittleOfABusyLog` the log gains 4 MiB a second, and one run's scrub read 6 blocks of 254.

**Cause.** Its rate is 0.5 MiB/s and a 64th of the log's.

**An attempt.** The scrub was allowed the log's whole rate, so that a pass would take as long as the log's age, and not 64 times that. These are one run each, on a virtual clock.

| The scrub's share | Blocks read in that test | Bytes that the archive sent for each that it took, in the story `full-retentions` |
|---|--:|--:|
| a 64th | 6 of 254 | 7.90 |
| all | 22 of 246 | 8.52, where the story allows 8.5 |

So it broke a fault test's limit, and did not end the bug. By the code, the allowance is forgotten while the scrub rests, and one acceptor has all of a lot but only its share of the rate.
A pass of bounded length needs more again: a rate that grows with the archive. After a year at the peak, a monthly pass would take 1.7 GB/s.

**Why it is now a limit.** With one store, each rotten object was a loss. With two it takes the same block in both: by arithmetic, 0.2 segments in eleven years of the peak with no scrub at all.
`history.scrub_period` buys a whole pass for those who want one. The status used to give that period as the scrub's time even where the readings could not keep up, and now gives no less than they have taken.
