# A crash lost the records of lookups and reads that had been answered

**How it showed.** A review of the documents listed it (K6): a crash lost up to 5 s of routine records, or a minute of a long read, and left only a `missing` line.

**The cause.** Routine events waited in memory for their batch, and batches are rationed, since each costs every acceptor a sync and hundreds of bytes.

**The fix.** An event is first written as a note: unsigned, on the node's own disk, in a sync that concurrent calls share. The answer or the page waits for that.
A file of notes goes once its batches are saved, and a node that starts signs any that are left. A signed batch for each answer was not tried: a reader that follows the log would make one for each block.

**The test.** `TestEveryOrderThatIsGivenIsOnRecordAtAPowerCut` and `TestAPowerCutLosesNoRoutineRecordAndCountsNoneTwice`.

**The cost.** Each lookup, receipt and page waits for one or two syncs. On two busy cores, the median of 1,000 JSON lookups in a row went from 0.9 to 3.7 ms, and the 99th percentile from 7 to 14. After a kill, 15 of them were listed before the fix, and all 1,000 after it.
A node whose disk hangs gives no entries, and its clients go elsewhere. A crash between saving a batch and removing its notes counts those events twice in their line.

**What is left.** A disk that refuses the note does not stop the answer, or full disks would stop every reader. A crash then, or the loss of the disk within a minute, still loses the last records. So a crash still leaves a `missing` line.
