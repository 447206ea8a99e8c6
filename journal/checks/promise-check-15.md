# An independent check of light nodes, sealing and the promises since 40da104a

The checker wrote none of the product. Every run had four shared cores, and the program of f798496d. Fixes after that commit were not run.

## Runs

| Run | Verdict |
|---|---|
| `scoped`, seed 1507 | No loss or wrong answer in 143,546 appends and 10,428 lookups. **33 and 72 were broken on time**: health took 103 s after the fourth replacement, and two FHIR writes had no answer in 45 s. The fifth replacement was left out |
| `light`, seed 1507, in memory | 41 held and none was broken, in 98,651 appends, 7,553 lookups and 51,877 deliveries. Each light node ended with over 51,000 payloads, and no dispute |
| `upgrade.py` from 55d34d04, with 40 s of history | Nothing was broken: 54,848 entries were read back, from each store too. It needed no change |

**`scoped` was starved, but that does not clear it.** Tasks waited for the shared disk 74% of one minute, the machine's load was 260, and the run's own processes took nearly all of the four cores.
Releases took 9 s before that, and then 62 and 32 s. But health came back only once the readers had stopped, when the disk was quieter already. So run that seed on a quiet machine.

`light` is `scoped` with three light nodes, a scoped consumer, and readers that name a light node. The consumer's due is worked out from the whole log.
One rule is as lenient as for a gateway: any node's missing records excuse a routine lookup that names a light node as its source.
A Go client passes its light node over for lookups unless it names that node, so only those that do went through one: 227.

Also seen, and not mended:

- In `light`, during replacements, the status advised `kestrel shut-out` of an honest acceptor, which was over a newcomer's limit on calls.
- `upgrade.py` wants a switch refused while an acceptor runs the old program. It is now refused for having one store, so that step shows nothing.

## Promises

Every test that the promises name existed. Rows 355 and 376 lacked some of their checks, and 376 lacked who may replace the archive key.

| Promise | Says less | Verdict |
|---|---|---|
| 31, 35, 43, 70, 75, 183 | as [before](check-tests-of-the-stores.md) | as designed |
| 54, 73 | with feeds, a corrupt majority could hide an entry | as designed. The list did not say so, and does now |
| 35, 42, 71 | a sealed archive, which is the default, gives entries only with a key | follows from sealing. The list did not say so, and does now |
| the limit on gains of patients | it does not hold of a feed, which any scoped node's key can ask for | **weakened**, and among the known issues |
| 56 | by default, a refused HL7 message lets other patients' pass it | **weakened**, before 40da104a |
| 69 | before the log lists its stores, a dead leaver takes a waiver | **an exception remains** |
| two of the FHIR guide | a search of a patient with HL7 entries gets 409, and criteria that match nothing can get 503 | **still do not hold** |

No row has these, which the guides promise: that a light node's feed names no other patient and its store keeps within half of the disk; and that a plain answer waits until its block is covered.
