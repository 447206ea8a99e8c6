# A node read all its records of access at each start

**How it showed.** A review of the documents listed it (K118): 8 s a GiB, during which the node answered no lookup out of scope and agreed to no release.

**The cause.** Only the files themselves said which batches they hold.

**The fix.** An index says so for the files that no longer grow. It is saved after every 64 of them, so a start reads at most about 64 MiB, and each series' last file.

**The test.** `TestAStartReadsFewFilesAndRotInTheRestIsMended`.

**The cost.** A start does not find rot in an indexed file. A search does, and the next start then mends it. A search read every record until it had [digests](../../design/digests-of-records.md).
