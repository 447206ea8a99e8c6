# The promises, a twelfth time: scoped hospitals, access and FHIR

An independent check listed promises 73 to 78, and added the scenario `scoped` for those and 72. No run lost an entry or gave a wrong answer. All ran on four cores.

| Commit, seed | Run | Appends | Verdict |
|---|---|--:|---|
| cc88fda7, 2964 | 12 of the 18 default scenarios, with `scoped` and `consumers` | 778,573 | 74 broke as first worded: see below. No other did |
| 26112fd5, 7351 | 12, with the other six: `archive-away`, `archive-only`, `archive-unmounted`, `no-archive-setting`, `catching-up`, `long-absence` | 536,229 | none broke |
| cc88fda7 | `upgrade.py`, from `0161e2d` with its clients running | 78,961 | all were read back, and 14 old receipts verified |
| 5d6625e0, 1 | `scoped`, beside an upgrade's cluster; then alone | 70,802; 50,108 | **eight promises of progress broke**; then none |

## Too few cores

`scoped` fills four cores by itself. Its first run shared them with a second cluster, and the simulated network ran up to 0.9 s late.
Once four new replicas began to copy the log, appends waited up to 51 s, and two replicas were not replaced in 90 s. That broke the time limits of 7, 33, 43, 45, 55, 57, 58 and 72.
The second run was made to see where the processor went, with nothing changed. It shows no bug, and does not rule one out.

## A rule that changed under the check

Promise 74 first said that any lookup of entries that are not owed names a user. [Another check](check-scoped-hospitals.md) then let a hospital look up its own patient without one, and 331 such lookups broke the promise.
The rule now allows that only once the hospital has sent an entry on the key. It also forbids a refusal once that entry is acknowledged. Someone who did not write that change has read it.
The same record was judged again, and broke nothing. All 1,115 lookups out of scope were on record, after every node had been erased in turn.

## That the rules can fail

The self-test has 33 new spoilers. These bugs were also planted in real processes, and not committed.

| Planted | Broke |
|---|---|
| the bridge ignores a chart's ETag | 72 |
| a scoped client drops one entry in 97 | 73 |
| nodes record the user as the purpose | 76, 77 |
| the hospital is enrolled without `scoped` | 74, 76 |
| nodes take one position in 50 for owed | 45, and not 74 as was expected: a source checks again before it gives an entry |

## Not checked from outside

A scope's end, a scoped consumer, the records of reads and receipts, and FHIR beside HL7 on one patient. In `scoped` every node crashes, so `missing` lines may excuse some routine lookups.
`recoveries.py` and the scenarios outside the default list were not run.
