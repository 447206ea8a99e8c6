# The scrub reads little of a busy log's archive

**Open.** Found by a review of the known issues (K17).

**How it shows.** In `TestKnownBugTheScrubReadsLittleOfABusyLog` the log gains 4 MiB a second, and one run's scrub read 6 blocks of 254.

**Cause.** Its rate is 0.5 MiB/s and a 64th of the log's.

**No fix was tried.** A pass of bounded length needs a rate that grows with the archive, which the acceptors' links cannot give at the peak. The status could at least show the age of a pass.
