# A reader on a thin link gave up each page as it was arriving

**Found by** an independent check of the core (Q06).

**How it showed.** At 1 Mbit/s, `kestrel read` of 2 MB got no entry in 50 s. The link carries that in 17 s.

**Cause.** The reader left a node after 2.5 s with no whole page, and each page reset that wait. It saw bytes only by frames of 64 KiB, which take 0.5 s there and looked like silence.
Being late, it also divided the link among more feeds. What a closed feed had on its way went on filling the link.

**Fix.** In the middle of a page the reader counts the socket's bytes. A page that arrives at 8 KiB a second has 12 s, which doubles, or 2 minutes if no other node answers a probe.
If every feed of a spread read crawls, the link is taken to be thin: the reader closes the later feeds, and keeps to its node for 2 minutes.
A call's `Timeout`, and each try at a node, wait for [an answer that is arriving](bug-slow-duplicate-lookup.md). In a lookup, the first hospital's page counts as progress.

| Attempt | The script's time, with setting up |
|---|---|
| 12 s for an arriving page, and no more | 90 and 105 s: chunks repeat whole packs |
| closing the later feeds too | failed twice: a page took over 12 s, and each move left a megabyte in the link's buffers |
| and keeping to the node | 31 and 33 s |

Reading found a like limit in the confirming of kept commits, by clients and by nodes: a fixed 2 s. It grows to 8 s.

**Cost.** A slow node that is sending a large page is left after 12 s instead of 2.5, unless the read is spread or the page comes at under about 128 KB a second.

**Tests.** `TestAReaderOnAThinLinkDoesNotGiveUpEachPageThatIsArriving`, `TestFeedsThatOnlyDivideAThinLinkAreClosed`, `TestALookupOnAThinLinkHasTimeForTheSecondHospital`, `TestCommitsAreConfirmedThoughEveryAnswerIsSlow`.
