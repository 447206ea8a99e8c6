# The peak on seventy machines, again

## Questions that one machine cannot answer

Sixty hospitals that each take the whole log need about 200 cores, and the beds have no tunnels, stolen processors or real disks.

1. With protocol 7, how far is the rehearsal from the yardstick, and at which stage and machine do its slowest appends wait? Does the archive now keep up?
