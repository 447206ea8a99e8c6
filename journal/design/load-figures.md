# Measuring waits and checking answers without becoming the bottleneck

**Problem.** Ten minutes at 240,000 appends a second is 144 million appends. Each needs a wait, a place in a 1 s window and a
check against a read, while retention discards the log a few seconds behind. The generator shares the machine with the cluster.
Figures are from one 32-core virtual machine, shared with other work, with a log in memory standing in for the cluster.

## The figures

- *Keep every due and acknowledgement time, and sort.* Exact, but 2.3 GB for that run. Kept for short runs, as `--read-later`.
- *Count by the millisecond, and keep a histogram of waits for each second.* About 60 KB a second at any rate. **Chosen.**
  The longest gap stays exact, because each millisecond keeps its first and last acknowledgement and the oldest due time among
  them. Percentiles are rounded up by less than 1%.

Two ways to look good by failing are closed. An append with no receipt waits until the drain's deadline, or a cluster could
improve its p99 by refusing what is slow. And `acked_per_s` leaves out the drain, or any overload that cleared in time would
report the offered rate.

## The check

- *Read the log back afterwards.* Needs the whole log (150 GB a node) and a digest for each append. Reasoned about only.
- *A live reader, forgetting each append once it is both acknowledged and read.* Memory follows the reader's lag. **Chosen.**
  It cannot see an entry lost *after* it was read, so the real-process tests also read the whole log at their end.

An append that the reader never reached is neither right nor shown wrong, so it has its own count, `unchecked`, which fails the run.

## A wrong guess

One mutex for the checker seemed cheap enough, at three short holds for each append. Measured, it was the limit:

| | flat out | at 300,000/s |
|---|---|---|
| one lock | 226,000/s | fell behind: p99 1,860 ms, 5.7 cores |
| a lock for each writer | 787,000/s | p99 2.1 ms, 2.5 cores |

Making a payload takes 1.5 µs (orders) or 0.9 µs (random), so each is made afresh and none comes from a pool. With `--history`,
120,000/s took 2.4 cores in place of 1.7.
