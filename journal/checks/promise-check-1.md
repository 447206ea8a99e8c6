# The promises, checked from outside

An independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md). At 0ec0944, 30 held, 10 were broken, and 22 were not exercised.
The machine had 32 cores, and other work kept its load at 40 to 150. No seed was run again on a commit where it had broken a promise, but for the trial of the HL7 listener, below.

| Commit | Seed | Appends | Held | Broken | Not exercised |
|---|--:|--:|--:|---|--:|
| a918ebc | 101 | 880,879 | 40 | none | 22 |
| a918ebc | 103 | 905,559 | 38 | **34 and 46** | 22 |
| 5dd41e5 | 104 | 1,013,371 | 38 | **7 and 43** | 22 |
| 2353ea5, three scenarios | 105 | 308,913 | 31 | **19, 34 and 46** | 28 |

Before those, each scenario had a trial at 2f47742 with seed 100. They broke nothing but 56, [as the harness first read it](#what-the-port-changed).

## Broken: two replicas wait for each other for ever

In `blackout` with seed 103 the cluster was healthy, and every acceptor served all 61,727 entries. Reads at the two replicas stopped at 59,454 and 59,420, and got nothing more in 45 s.
Nothing was lost, and readers that could choose their node went on. The status showed no problem. With seed 105 both replicas stopped again, in `lost-disks-archived`.

Each replica works out for itself who forwards each pack, from what the hospitals wrote in the last period of 32 blocks. Two can differ: the loop publishes a commit before the body fetcher has counted it,
and a rota is kept once it is made. A replica that has just started has no counts at all. Each then takes the other for the forwarder of some packs, and asks it to hold the request until it has them.
A mate is passed by if it lags by twice the typical mate's lag, and with one mate that is its own. The request never fails, so a read never turns to the archive.

The run's logs do not show the rotas, so that this was its cause is inferred. A test of the body fetcher that makes one of two replicas forget its counts leaves both stuck for good, in 3 runs of 3.
With a mate passed by after 5 s, it passed 20 runs of 20.

That fix is f831c52. The two scenarios were then run once each on it, with the seeds that had failed, and broke nothing. The hang depends on timing, so that proves little. No whole run was made on the fixed code.

## Broken: a stall on starved processors

In `races` with seed 104, nothing was acknowledged for 24 s during a replacement with no other fault (7), and 3,876 appends waited over 45 s, the worst for 78 s (43). All were answered in the end, and nothing was lost.

The likely cause is the check's own mistake. It ran the replicator's whole tests on the same six cores as two scenarios, for all of this one. Sound nodes kept being reported as not answering,
and the simulated network was up to 567 ms late. That is not proved, so the failure stands: it may also show that a cluster which is short of processor time recovers slowly while newcomers catch up.

## Broken by the harness's rule: an audit that does not decide

In `lost-disks-archived` with seed 105, a bit was flipped in a file of a node's folder `kept`. The audit then said `NOT DECIDED` and exited with 1, where the rule for 19 demands 0.
It named no one and found no fork, so the promise's own words held. Since 305d9b7 it means to say that of damaged evidence. The rule is unchanged, and will fail whenever such a bit is drawn. The node had not mended the file, which bears on 32.

## Seen, and not judged

- **The status advises `kestrel shut-out` against an honest acceptor**, as it did at 0ec0944: with seed 101, in `broken-swaps` and `lost-disks-archived`. Each time the accused led the log, then or just before.
  In the second the accuser had come back with an empty disk, so it probably took the leader for a node with no seat. No rule follows the advice. It bears on 48 and 59.
- Just after the archive came back, the status said `healthy` while it listed lost blocks of the archive, which the nodes uploaded again within a second. [The guide](../../docs/operate/monitoring.md) says that such a problem makes the log unhealthy.

## The verdicts of seed 101

"Held" covers only what was tried: no liar, hostile key, recovery, wrong clock, gateway-only node, S3 store, great age or speed.

```text
promise  1  held           one fixed position                     884252 acknowledged appends read back
promise  2  held           one log at every node                  884252 positions
promise  3  held           survives crashes and power cuts        84 nodes killed
promise  4  held           survives replacements                  26 changes of members
promise  5  held           reads are unbroken and true            884252 positions
promise  6  held           fresh reads are fresh                  4828 fresh reads
promise  7  held           appends go on during replacement       28 changes of members
promise  8  not exercised  a dip of at most 10%
promise  9  not exercised  no stall while terabytes are copied
promise 10  held           no quorum: delayed or retryable        3700 appends sent with no quorum
promise 11  held           nothing silently dropped               884252 appends
promise 12  held           never reordered                        884252 appends
promise 13  held           a resend makes no second entry         884252 appends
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
promise 25  held           one winner of a race                   1170 lost races
promise 26  held           refusals are true and final            2633 refusals
promise 27  held           lookups are whole and fresh            5974 lookups
promise 28  not exercised  old marks work
promise 29  held           receipts verify offline                184 true and changed receipts
promise 30  held           resends get true answers               722 resends
promise 31  held           lost disks, an old disk, a vouch       18 disks and vouches
promise 32  held           damage is mended; no node ends         110 flipped bits and refused writes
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
promise 43  held           every writer gets on                   883414 appends
promise 44  held           no entry without the one before        1743 entries of writers that crash
promise 45  held           no reader is stuck                     237 long reads
promise 46  held           every node serves the whole log        77 whole reads
promise 47  held           the archive is not the only copy       2 archives lost
promise 48  held           the status is true                     79 statuses during long faults
promise 49  held           exit codes are true                    17 commands; no fork
promise 50  held           discarding is declared                 4 reads told where the log starts
promise 51  not exercised  disks stay within retention
promise 52  held           errors and last numbers are true       381 conflicts and last numbers
promise 53  not exercised  nothing behind a refused condition
promise 54  held           filtered reads are true                285 reads by key
promise 55  held           HL7 in                                 510 well-formed messages
promise 56  held           HL7 out                                510 deliveries
promise 57  held           the Python client                      425 appends; no reads
promise 58  held           the JSON API                           852 appends
promise 59  held           the guides work and are safe           15 clusters set up by the deployment guide
promise 60  held           rolling restarts                       5 restarts; no versions
promise 61  not exercised  age does not stop the log
promise 62  not exercised  operators' actions are kept
recorded: 880879 appends, 28 changes of members, 252 commands, 4322 conditional appends, 329 long reads, 6437 lookups, 6386 short reads, 1461 statuses, 2665 tries with reused numbers
```

Its faults: 84 nodes killed, destroyed or deprived of power, 13 of them back with an empty disk and 4 with an old one; 70 unsynced writes undone, 51 of them in `blackout`; 26 writes refused by full disks; 84 flipped bits; and 32 leavers erased.

## The check can still fail

- The self-test notices all 79 spoiled records.
- With the planted bug `no-sync`, `blackout` breaks 3 and nine others. So power cuts still undo writes.
- Nothing had been seen to pass `restored-writers`. With the planted bug `link-ignored` it breaks 44. Without it, at seed 101, its writers met 149 conflicts, and 83 entries were refused as unlinked.
  The rules do not hold `ErrUnlinked` to promise 52, so one more run, with seed 102, took it for a conflict. No such entry was in the log.
- A power cut does not undo what a node appends to its folder `kept`, which is written with `write`, and so is not trapped.
- `no-archive-setting` passes because the replacement is refused, which the scenario allows.

## What the port changed

No limit or scenario changed, and neither did the rules in `judge.go`, the guide's commands, the status's fields or the trapped system calls.

- `LastSequence` returns a bookmark, and the adapter takes its number. Writers still resume by their number alone, with no link.
- `run` builds the module where it is, and takes no other project or adapter.
- **The HL7 listener.** Promise 56 says "unchanged". The bridge now gives each message a control id of its own, and empties MSH-13, MSH-15 and MSH-16, [so that listeners lose no orders](../design/hl7-delivery.md).
  The first listener could not acknowledge those ids, and reported 56 broken in both trials that had it. It now answers with the id that it is given. With the sender's id put back, every byte must be as it was sent,
  and ids and messages must pair one to one. The check made this change itself, so it cannot vouch for it. By its letter 56 is no longer true, and a power loss at the bridge now repeats a second's messages, not one.
