# The promises after the last fixes

These ran at `d637d5dd`, side by side on one machine, each on cores of its own. They repeat earlier checkers and scripts; no one looked for new faults.

| What | Result |
|---|---|
| `outside/run 4417`, in two halves on eight cores each | None of the 19 scenarios broke a promise. `defaults` first gave no verdict, since its folder was removed by mistake as it ran, and was run again |
| A loaded roll from `0a5b7b2`, and from `0161e2d`, with a rollback, and a reading of all that they stored | It held. The load was about 200 entries a second, with no FHIR, Kafka or Python |
| The 184 scripts of the bugs of `0a5b7b2`, with their rigs ported, and without their controls | 179 are gone. B21, P01 and V18 show. K59 cannot be staged, since [its renewal is refused](../bugs/keys/bug-narrowed-key-kept-its-rights.md) |
| S16, the last of those | On three cores it was not staged, since nothing had been discarded by its end. On four it was gone in two runs of two |
| The scripts of A71, D71, D73, E72, E73, F51, F71 to F73, H54, L71, L73 and L74 | All are gone |
| The tests that are new since `a0f3dd9f`, but for the slow ones, over and over beside a busy loop | None failed. Those of `cmd/kestrel` ran only three times, and those of `client` nine |

**What had failed.** On four cores of a very busy machine, at an earlier commit, one FHIR write of the scenario `scoped` had no answer in time (promise 72).
An independent check also saw scoped FHIR calls take 55 and 74 s, with overlapping faults on shared cores. Neither was traced.

**Not checked.** No independent check has tried to break the last three changes: [the whole reading for a dead leaver](../bugs/archive/bug-dead-leaver-was-released-unread.md),
[the hold behind a message's own copy](../bugs/hl7/bug-change-waited-for-itself.md), and [the status of blocks before a declared loss](../bugs/recovery/bug-declared-loss-wrote-off-sound-entries.md).

**Leads that no one has tried.**

- Nodes that retain 8 MiB kept 194 MiB for two minutes beside one that retains 4 GiB (promise 51).
- A webhook got 192 repeats across orderly stops of mixed releases.
- A replica whose standard error is blocked stops serving.
- A Python consumer does not check another instance's `variant`.
- A spare that is behind may obey a shut-out of a seated node.
