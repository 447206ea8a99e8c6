# What stays open in scopes and the records of access, and why

A review of the documents and the journal listed each of these. Each has a `TestKnownBug…` that shows it. They were weighed by reasoning. Three more, on the records of access, were [first tried in vain](#what-was-tried), and [then fixed](bug-records-were-dropped-for-room.md).

| What happens | Why it stays | Test |
|---|---|---|
| A key that may only write learns from a refused condition where a patient has an entry (K61) | Marks that rise until one passes find the position, whatever the refusal hides. To refuse conditions to such keys would take the safety check from systems that are handed their marks | `AKeyThatMayOnlyWriteLearnsWhereAPatientHasAnEntry` |
| Each source counts gained patients alone (K72) | One count needs the gains in the replicated state | `EachSourceCountsGainsAlone` |
| Visits are kept beyond the period and the retention (K93) | Operators may lengthen the period, and an old visit then grants entries again. A node that had dropped it would withhold orders, or refuse reads for the new period | `VisitsOutlastTheScopeAndTheRetention` |
| A log that discarded before any node kept the sets refuses scoped reads for a period (K103) | Nothing is left that says whose patients were whose. A guess would leak orders or hide them. Logs that begin to discard today keep the sets | `ALogThatDiscardedBeforeItKeptTheSetsRefusesScopedReads` |
| A hospital that gains patients too fast waits for its older patients' orders too (K104) | A read is promised to be in order, and to wait at that limit and skip nothing. Holding back only the new patients breaks that | `GainingTooFastHoldsUpOrdersOnOlderPatientsToo` |
| Outlines show every hospital who treated whom (K58) | A scoped node proves from the keys' hashes that nothing is hidden from it. They are in signed summaries, so keyed hashes and salted leaves are a new format. It now lasts only until [outlines are off](../../design/outlines-off.md) | `OutlinesShowWhoTreatedAnyPatient` |
| A pack's size confirms a guess at another system's order (K84) | Compressing each system apart is a new format of a body. Padding only takes more guesses, and not compressing would cost every link and disk what [compression](../../design/compression.md) saves | `APacksSizeConfirmsAGuessAtAnotherSystemsOrder` |

## What was tried

**A node that is cut off.** A build had every answer wait until a keeper had its record. The cut-off node then refused, so nothing was lost.
But that breaks promise 82, by which a plain read needs no quorum: `TestANodeWhoseRevocationFailsNeedsNoKeeperLater` failed, and so did reads on a full disk.
No other fix can list the record. A node that hears nothing cannot tell an outage from its revocation, so it answers in both or in neither. If it answers and its disk is then lost, no copy exists.
If the disk survives, its batches could be listed as a revoked key's word. Keepers would have to store that they came after the revocation, which is a new format. The `missing` line meets promise 77.

**The plain record.** A build kept each caller's earliest lines in `FILE.2`, in place of its latest. The expected failure then no longer showed, but a key that flooded both before and after its lookup still hid it.
No choice of lines does better: a key can make more distinct lookups than `max_bytes` can name, and promise 234 lets the record neither grow nor hold up a call.
The same build synced the draft before each answer. The median of 500 new lines went from 11 to 519 µs, and the 99th percentile from 0.1 to 4.3 ms, on three busy cores.
Appends would pay that, and a disk that takes over 20 ms would still lose the line at a power cut. Neither change was kept.

**A log that discards.** Two builds ran in the package's test world, where `max_bytes` is 1 MiB. One node answered a lookup, and then noted 64,000 more, each with its own user of 100 bytes. Unchanged, a keeper held 1.0 MB, and the first record was gone.
The first build dropped nothing. The record was listed, and the expected failure no longer showed. But the keeper's store grew by 2.7 MB for each 16,000 lookups, to 10.8 MB. So one key could fill a disk that its operators chose to bound.
The second also had a node refuse to answer once its own routine records reached `max_bytes`. After the flood that node refused another user's lookup, while another node still answered. The test's flood did not wait for answers, so this run says nothing of the bound.
Since nothing is dropped, that refusal lasts until an operator raises `max_bytes`, and plain use would reach it too. Neither build was kept.
To drop a record only once its entries are discarded was not built. It would end the growth in plain use, but a flood within the retention would still meet one of those two ends.
