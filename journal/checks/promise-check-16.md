# An independent check of logs without outlines

The checker wrote none of the product. Every run had the program of 93654ceb, four cores, and its files in memory. Later fixes were not run.

## What is promised of this form

| Promise | Held against the record | Not tried |
|---|---|---|
| 400: a scoped key is told of no stranger | only 74: no payload that is not owed is given, or on a light node's disk | keys and their hashes |
| 401: two hospitals turn outlines off | the command works under load, with a node down | one hospital alone; a restore |
| 402, 355: 73 and 74 hold | every read, follow and delivery, against the rule worked out from what was sent | liars, discards, lapses |
| 404: 25 and 27 at a light node | lookups, races and earlier marks | marks older than the window; whether the node answered from its store or passed the call on |
| 408: a replica becomes light | one that ran, one that was away, one that was killed just after the command, and a new one | a kill in the middle of the copy, which took 2 s |
| 421: a chart passes nothing over | `kestrel chart` and FHIR searches of patients with HL7 and unreadable entries | ended orders, links, and a patient with both HL7 and FHIR orders |

405 and 409 were not tried, but for an old and an empty disk.

## Runs

| Run | Verdict |
|---|---|
| `scoped`, seed 2718 | 37 held and none was broken, in 143,339 appends and 8,880 lookups. It took 486 s |
| `outlines-off`, seed 2719, first | No verdict: the checker took a search's warning of unread entries for an order, and crashed. It was mended, and the seed run again |
| `outlines-off`, seed 2719 | No loss or wrong answer in 74,250 appends, 1,154 conditional ones, 926 lookups at light nodes and 216 charts. 45 held, and **65 was broken on time**. It took 232 s |
| `no-outlines`, seed 2720 | No loss or wrong answer in 58,308 appends, 322 lookups at light nodes and 125 charts. 44 held, and **65 was broken on time** again, by an entry that took 68 s. It took 281 s |
| `links.py` with `light`, seed 2718, and 0a5b7b2 as the old program | No verdict: it shared the cores with the run above, and was stopped after 165 s. So **linked patients at a light node were not judged**, and that form of the script has never run to its end |

**The other 19 default scenarios were not run**, nor was seed 1507 of `scoped`.

## The consumer was late

In `outlines-off`, entries reached the webhook up to 70 s late, and the limit is 45. All 32,626 came, in order, and the backlog was gone about 5 s after the load ended.
The instances' logs show leases that lapsed, and long stretches with no shard. The harness kills or pauses each instance every 4 to 16 s.

The cores were under 2% idle throughout the faults, and the simulated network was up to 211 ms late. **That does not clear it.** The light node's feed lagged at times, which may also keep an instance from seeing its own lease in time.
That was not traced, and has no test. The same seed on cores to spare would tell the two apart.

## `scoped` needs more than four cores

Its cores were under 1% idle from the blackout on, with no disk to wait for. Health took 10 to 31 s after each replacement, and grew with the log, which the newcomer copies.
That fits the 103 s of [seed 1507](promise-check-15.md), which had a stalled disk as well, but does not prove its cause. The status again named honest acceptors for `kestrel shut-out`, here with no light node.

## A change to the harness

A reader between two reads slept on after the load had ended, once for two minutes. It now ends with the load, and makes the same reads.

## Again, after the last fixes

These ran on ten cores, with the program of c7c73d51 or one that differs only in documents. The only later changes are for [full disks after an outage](../bugs/archive/bug-a-replicas-own-packs-filled-its-disk.md#what-is-left).

- `outlines-off` with seed 2719 held 46 promises, 65 among them. That points to starved cores as the cause of the late consumer, and does not prove it.
- All 22 scenarios with seed 9041 broke nothing.
- The script of the orders that only a light node had no longer shows its fault.
