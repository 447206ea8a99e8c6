# The peak on seventy machines, again

## Questions that one machine cannot answer

Sixty hospitals that each take the whole log need about 200 cores, and the beds have no tunnels, stolen processors or real disks.

1. With protocol 7, how far is the rehearsal from the yardstick, and at which stage and machine do its slowest appends wait? Does the archive now keep up?
2. Which of ten timers and choices shorten the wait there, and what does each cost in processor time? The beds have no stolen processors, and charge nothing for a block.
3. A client's sync costs 5 ms there. Would overwriting ready space be quicker on those disks than appending? One machine is enough.
4. What does a scoped hospital take at the peak, and at twice the peak? Which way of putting a node's own appends first helps on those machines?
