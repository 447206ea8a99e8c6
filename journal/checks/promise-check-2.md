# The promises, checked from outside again

After about a hundred commits of fixes, an independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md), at 39e906f.
It changed no code, limit, scenario or rule. Neither the harness nor the list has changed since they were committed with [the first check](promise-check-1.md).
It had 14 of 32 cores, which other work shared, at a load of 60 to 180. Each run was made once.

| Run | Appends | Held | Broken | Not exercised | Unsynced writes undone | Writes refused |
|---|--:|--:|---|--:|--:|--:|
| `JOBS=3 outside/run 201` | 858,539 | 40 | none | 22 | 66 | 24 |
| `outside/run 103 blackout` | 59,571 | 32 | none | 30 | 51 | 0 |
| `outside/run 104 races` | 79,592 | 30 | none | 32 | 6 | 0 |
| `outside/run 105 lost-disks-archived` | 60,425 | 29 | none | 33 | 15 | 8 |

The last three ran side by side. They are the cases that broke 34 and 46; 7 and 43; and 19, 34 and 46 in the first check. A seed does not fix the timing, so one pass proves little,
and the cause of the stall in `races` is still not shown. Seeds 201 and 105 flipped four bits in folders `kept`, and each of those audits found no fork.

## What "held" does not say

- **By its letter, 56 is still broken.** It says "unchanged". The bridge replaces MSH-10, and empties MSH-13, MSH-15 and MSH-16, [on purpose](../design/hl7-delivery.md). The harness's listener allows for that.
- No liar, hostile key, recovery, wrong clock, gateway-only node, S3 store, great age or speed was tried. So these runs say nothing of the fixes for those, nor against [the known issues](../../README.md#known-issues).
- A power cut undoes no rename or deletion, and nothing in a folder `kept`.
- The self-test noticed all 79 spoiled records. No planted bug was run this time.

No log or timeline holds a panic, or advice to shut a node out, which the first check saw against an honest acceptor.

## The verdicts of seed 201

```text
promise  1  held           one fixed position                     862137 acknowledged appends read back
promise  2  held           one log at every node                  862137 positions
promise  3  held           survives crashes and power cuts        84 nodes killed
promise  4  held           survives replacements                  26 changes of members
promise  5  held           reads are unbroken and true            862137 positions
promise  6  held           fresh reads are fresh                  4811 fresh reads
promise  7  held           appends go on during replacement       28 changes of members
promise  8  not exercised  a dip of at most 10%
promise  9  not exercised  no stall while terabytes are copied
promise 10  held           no quorum: delayed or retryable        2487 appends sent with no quorum
promise 11  held           nothing silently dropped               862137 appends
promise 12  held           never reordered                        862137 appends
promise 13  held           a resend makes no second entry         862137 appends
promise 14  held           leavers retire safely                  32 leavers erased
promise 15  not exercised  takeover in milliseconds
promise 16  not exercised  120,000 appends a second
promise 17  not exercised  a fork names a liar
promise 18  not exercised  evidence can be verified
promise 19  held           no honest node is named                15 audits, all with no liar
promise 20  not exercised  evidence outlives replacement
promise 21  not exercised  evidence outlives truncation
promise 22  not exercised  batches keep blame precise
promise 23  not exercised  1,000 machines
promise 24  not exercised  Matchmaker Paxos, signed and chained
promise 25  held           one winner of a race                   1067 lost races
promise 26  held           refusals are true and final            2512 refusals
promise 27  held           lookups are whole and fresh            5856 lookups
promise 28  not exercised  old marks work
promise 29  held           receipts verify offline                176 true and changed receipts
promise 30  held           resends get true answers               772 resends
promise 31  held           lost disks, an old disk, a vouch       18 disks and vouches
promise 32  held           damage is mended; no node ends         108 flipped bits and refused writes
promise 33  held           the cluster heals                      66 waits for health
promise 34  held           replicas serve the one log             13 whole reads at replicas; no gateways
promise 35  held           the archive loses nothing              21000 entries read with no cluster
promise 36  not exercised  clients keep enough evidence
promise 37  not exercised  no one writes as another
promise 38  not exercised  no liar makes a fresh read stale
promise 39  not exercised  a fork halts honest nodes
promise 40  not exercised  keys have only their rights
promise 41  held           no shutting out; no payload in logs    145 logs searched; no hostile keys
promise 42  not exercised  a new era after a disaster
promise 43  held           every writer gets on                   860846 appends
promise 44  held           no entry without the one before        1771 entries of writers that crash
promise 45  held           no reader is stuck                     190 long reads
promise 46  held           every node serves the whole log        77 whole reads
promise 47  held           the archive is not the only copy       2 archives lost
promise 48  held           the status is true                     66 statuses during long faults
promise 49  held           exit codes are true                    17 commands; no fork
promise 50  held           discarding is declared                 4 reads told where the log starts
promise 51  not exercised  disks stay within retention
promise 52  held           errors and last numbers are true       399 conflicts and last numbers
promise 53  not exercised  nothing behind a refused condition
promise 54  held           filtered reads are true                266 reads by key
promise 55  held           HL7 in                                 591 well-formed messages
promise 56  held           HL7 out                                591 deliveries
promise 57  held           the Python client                      527 appends; no reads
promise 58  held           the JSON API                           931 appends
promise 59  held           the guides work and are safe           15 clusters set up by the deployment guide
promise 60  held           rolling restarts                       5 restarts; no versions
promise 61  not exercised  age does not stop the log
promise 62  not exercised  operators' actions are kept
recorded: 858539 appends, 28 changes of members, 242 commands, 4356 conditional appends, 282 long reads, 6289 lookups, 6352 short reads, 1251 statuses, 2771 tries with reused numbers
```

Its faults: 84 nodes killed, destroyed or deprived of power, 13 of them back with an empty disk and 4 with an old one; 84 flipped bits; and 32 leavers erased.
Of the unsynced writes that were undone, 48 were in `blackout`. Of the writes that were refused, 15 were in `lost-disks`.
