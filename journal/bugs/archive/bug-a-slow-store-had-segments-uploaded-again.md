# A store that became slow had its segments uploaded three times

**How it showed.** The story `slow-bucket` halves both stores' links for 7 s, and allows 1.75 uploads of the log. It broke that in 4 runs of 33, with up to 2.04, and the code before that day's changes did so too.
`slow-uploader` had broken its 1.5 in 1 run of 42. That run left no trace, so it may have had another cause.

**The cause,** from a trace of each turn. A holder was far behind at four times what other segments had taken, and with few under way those were from before the store became slow.
It stood down, which passed on all that it had begun. Its stand-in was judged by the same old segments, 2 s later.

| The rule | `slow-bucket`: runs over 1.75; the worst | `slow-uploader`: the longest wait for a stand-in, of 15 s |
|---|---|---|
| any finished task is compared | 4 of 33; 2.04 | 11.9 s in 12 runs |
| only tasks begun during the turn, or else 10 s | 0 of 38; 1.73 | 14.25 s in 8. Five segments in a row for one holder would take about 16 |
| **the same, or else 7.5 s** | 0 of 24; 1.53 | 14.3 s in 24 |

With the second rule alone, a liar that does nothing held the archive for 12.55 s, where its test allows 8: its second turn had no later task beside it.
So a holder that has been far behind once is compared with earlier tasks too, until it finishes one. No story's limit changed.

**The cost.** On a quiet log, a node that says it is ready and uploads nothing holds up its first segment for 7.5 s, and not 2.

**What is left.** When the store recovers, new tasks are quick, and those that sat through the slow time seem far behind. That is the 1.53.
Seams that gave the turn in order would end long runs for one holder, but nodes of release 8 would then disagree about whose turn it is. That was not built.
