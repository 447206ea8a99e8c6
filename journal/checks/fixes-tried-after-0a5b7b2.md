# What independent checks found in 0a5b7b2, and in its fixes

Each find was shown on real processes, and passed with its trigger left out. No checker wrote the code that it tried. A fixed find has its page under [Bugs](../README.md#bugs), and an open one is among [the known issues](../../docs/known-issues.md).

| Part | Of | Finds | Not tried |
|---|---|---|---|
| The core | 0a5b7b2 | X01 to X06 | [253 promises](promise-verdicts.md) |
| Clients and bridges | 0a5b7b2 | Y01 to Y10 | |
| The operator's tools | 0a5b7b2 | Z01 to Z16 | |
| Clients and consumers | the fixes | A01 to A07 | |
| Scopes and records of access | the fixes | D01 to D06, four of them caused by the fixes | Cut links |
| Storage and the archive | the fixes | E01 and E02, which that check saw only once | Load with kills, pauses or cuts |
| The bridges | the fixes | F01 to F10, eight of them caused by the fixes | Webhooks, restores, silent listeners |
| Recovery and audits | the fixes | G01 to G08, four of them caused by the fixes | Lying nodes, fast clocks, protocol 6 |
| Revocations, power cuts and vouches | the fixes | H01 to H07, one of them caused by the fixes | Failing writes to disk |
| Consumers, bridges and recovery | the fixes of A, F and G | J01 and J02, both caused by those | |
| The core | 0cb97a83 | Q01 to Q08 | [Most promises](promise-verdicts.md) |
| Clients and bridges | 0cb97a83 | U01 to U09 | Raw gRPC, a scope's end, Apache Kafka |
| The operator's tools, and upgrades from both releases | 0cb97a83 | W01 to W05 | Cut links, scoped nodes in a roll |
| Bridges and consumers | the fixes of 0cb97a83 | BA01 to BA12, nine of them caused by the fixes. The fix for expired numbers was undone | Kafka, notes across restores |
| Protocol 8, elections and restored files | the same | BM01 to BM06, one of them caused by the fixes | The uplink, self-healing, wrong clocks |
| Recovery and records of access | the same | I01 to I05, at least three of them caused by the fixes | Load with kills and cuts |
| Storage and revocations | the same | L11 to L14, one of them caused by the fixes | Load with random faults, renewals |
| The core | eaad903e | A51 to A53 | [Most promises](promise-verdicts.md) |
| Clients and bridges | eaad903e | D51 to D61 | JSON, gRPC, cut links |
| The operator's tools, and upgrades from both releases | eaad903e | E51 to E55 | Rolls under heavy load |
| Seats, releases and declared losses | the fixes after eaad903e | F51 to F53, all caused by the fixes. One fix was undone in part | Rollbacks |
| Bridges, records of access and copied indexes | the same | G51 to G53, two of them caused by the fixes | Load with faults |
| Drops, the probe, `orphans`, skips and holds | the same | H51 to H54, all caused or reopened by the fixes | Kept commits, backups, a pack that is stored twice |

The fixes of the finds D01 to D06, D52, D53, D61, E01, E02, E52, E55, F51 to F53, G52, G53, H, J, BA, BM, I, L and U, and of most of Q and W, have had no independent check of their own.

## Tests that the fixes made less strict

The checks read every altered test. These are the ones that ask for less than they did.

| Test | Change | Why |
|---|---|---|
| The stories of custody | The archive may send 9.5 times what it stores, and not 2.5. It sends 7.99 | Each acceptor reads back what it drops |
| `TestDropsKeepUpWithSixteenSegmentsASecond` | An acceptor's link is five times as fast. A replica's limits are as they were | The same |
| Planted bugs `restocking` and `kept-leaver` | Each turns off every hold on a release | The holds share one function |
| Planted bug `early-release` | It also turns off the wait for records of access | With that wait, four runs lost nothing |
| `TestRevokedLeaderIsCutOffAndReplaced` | The client refuses before the nodes can | `membership_test.go` has the nodes' refusal |
| The outside check of promise 75 | A hospital's lookup of its own patient may be refused for entries from before it gained the patient | One entry opened a whole history (K57). That breaks the promise, and find V18 still shows |
| `TestFHIRWritesLandOnceWhileBridgesDie`, `TestAResendLandsOnce`, the outside check of FHIR | Their conditional resends have keys | One with no key is refused (K18, K29) |
| `TestTwoUsersOfAHospitalDoNotBothWinAnOrder` | It does not depend on the user | No two racers win, whoever they are |
| The forms of HL7 notes | No note ends in a bare line `BID` | That is refused (K33) |
| `TestOrphansPassesOverNoSourceInSilence` | An archive's folder need only exit 0 | It is read, and another test checks its entries |
| The story `lasting-damage` | It requires that drops go on, and not that they stop. It checks no damaged block's survival | It pinned K95. The story `lasting-refusal` checks the survival |
| The outside check of promise 5, and two tests of FHIR | The log may hold bridges' claims of keys. Outside, there may be one for each keyed request | A key binds all of a hospital's bridges (P10) |
| `TestNoOrderWaitsForTheArchive`, and two tests of bridges with the archive away | An archived order is resent only once the archive is back | It gets `AR` until then (K38), which an expected failure shows |
| The outside listener | It acknowledges FHIR documents, and does not check them | Feeds deliver those (K34) |

`TestAppendReadAndVerify` required that one CRLF line among others keep its carriage return, which was find Y06. It requires the opposite.

## Not explained

One outside run of `scoped`, on four busy cores, broke promise 72: a FHIR write got no answer in time.

Later runs were on cores with a load of about six each. Two of `scoped` broke promises by waiting. At 5ee684c8, seed 2719 held in 14 scenarios, and `consumers` and `scoped` were stopped unfinished.
In `broken-swaps` a replacement of all five did not end in 90 s (promises 7 and 33), and in `blackout` an HL7 order got no answer in time (55). None was run again on free cores.

At eaad903e, seed 3301 held in 17 scenarios of 18, among them those four. In `archive-away`, each append took 1 to 2 s for 85 s, so the writers' windows could not carry the load (promises 11 and 43).
The shared disk was very probably the cause: enrolling and starting a node took up to 3 s then. A second run of that seed, made to compare, held, and enrolled in 0.1 s. The disk's latency was not recorded.

## What the fixes cost at the peak

`kestrel-lab swap --rate 120000 --duration 12s --payload random` ran three times for each commit, alternately, on one quiet machine with 32 cores and no archive. No append was unacknowledged or wrong.

| Least to most, in ms | 0a5b7b2 | aacc3f28 |
|---|---|---|
| Median wait | 24.7 to 29.1 | 24.8 to 26.4 |
| The worst second's p99 | 63 to 115 | 59 to 83 |
| Median delivery | 28.8 to 34.8 | 30.3 to 32.8 |
| The leavers' release | 273 to 351 | 297 to 374 |
