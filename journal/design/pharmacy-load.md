# The pharmacy's traffic in the load

## The problem

No benchmark made a lookup. That path fell to one a second once the log had history, and every figure stayed good.
`--conditional` does not stand in for it: its marks come from receipts, and it reads no key.

## How an answer is checked

On separate machines a hospital does not know what another has had acknowledged, and a stranger's entries are exactly those.

| Option | Verdict |
|---|---|
| Hold each lookup against the checking reader | A scoped reader is not given a stranger's entries |
| Save every answer, and judge them all afterwards | It grows with the run, and the results of 75 machines must stay small |
| Number each entry by how many its lookup gave | Chosen. A gap or a repeat shows in the next lookup, at any hospital |

The numbers miss one case: a patient's last visit, whose lookup left out the entry before. So every machine makes up the same visits from one seed, and a check that loses is made again.
A patient with n visits then has entries 0 to n-1. Each machine sums a hash of the numbers that it wrote, less that of the numbers it was planned to write, and the sums must add up to 0. That is eight bytes for any run.

## The patients

The appends' busiest patient has 7% of a hospital's entries, so a condition on that key could hardly hold. The pharmacies have their own patients, who rest for a second between visits. Races are put back at one in 500, which is too few to set a p99.

A stay is 30 s because the rehearsal's archive is in memory, and lets entries expire. At the peak a node keeps about 8 s, so older entries do come from the archive. Histories of 100 entries need a longer `--stay`, and a store that keeps them.
