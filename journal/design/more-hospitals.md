# Room for 4,096 hospitals

**The problem.** The limit of 1,024 counts every hospital that has ever written. A thousand members could have replaced only 24 of their number.

**The choice.** From protocol 9 it is 4,096: thirty years in which a tenth of them change each year. To forget a leaver would lift the limit for good, but needs a rule for its writers' resends, and is not built.

| What grows with it | Now |
|---|---|
| Turns to settle recent rows | still one in 1,024 blocks. Up to four hospitals share a height |
| The state's bound, with every hospital doing its worst | 65,536 chunks, from 16,384. No memory is set aside for it |
| A fetch's list of chunks | at most 1.6 MB, in a frame of 4 MiB |
| A snapshot's list of chunks | with a span and charters, at most 90 MB, in a frame of 128 MiB |
| The feeds' numbers of hospitals | 16 bits, as before |
| Systems that may link keys | 4,096, as before. It no longer follows the limit |

**Small hospitals never settled.** A hospital settled its rows only once it had 512. A thousand with 511 each would put up to 25 MB in the head, which each checkpoint encodes while the loop waits.
From protocol 9, while the table has over 16,384 recent rows, a hospital settles in its turn from 64. No lower, since each level is a file and part of an archived object.
With 100 idle writers each, 1,000 hospitals have a head of 3.0 MB at version 8, and 1,500 have 1.6 MB at version 9: `TestTheIdleWritersOfManySmallHospitalsLeaveTheHead`.
