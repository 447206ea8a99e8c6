# A tiny retention and a slow disk stopped appends

**How it showed.** We met it while testing reads at gaps. Three real acceptors kept 1 MiB each, and every sync was held for 200 ms. Twelve writers sent about 1 MB a second in all, and got no receipt for over 60 s.
The status said that the disks were far behind. With a retention of 16 MiB, or none, the same load was carried.

**Cause.** One sync took at most one segment of bodies, so that a node stays within twice its retention. A segment is a sixteenth of the retention, and at least 256 KiB. So this disk could take 1.3 MB a second at best.
Why the log then made no progress at all, and did not go on at the disk's pace, was not shown. Writers send their entries again when they get no answer, which may be why.

**Fix.** A sync takes up to 64 MiB of the new bodies that wait, whatever the retention (`TestASyncTakesAllThatWaitsHoweverSmallTheRetention`). They must all be kept until they are listed, so the small steps saved little room.
To require a retention of 1 GiB would have hidden the cause, and broken small test clusters. The cost is that a segment can be larger by one such backlog, and is dropped only as a whole.

## Very slow syncs on every acceptor

In one run with no retention, a tracer held every sync of all three acceptors for 3 s, on a busy machine. Leaders came and went, and writers got no receipt for over 40 s. Those that still waited were answered when the tracer let go. A leader had a fixed 3 s for each commit. [That limit now grows](../../design/growing-timeouts.md).
