# What stays open in scopes and the records of access, and why

A review of the documents and the journal listed each of these. Each has a `TestKnownBug…` that shows it. The fixes below were weighed by reasoning, and none was built.

| What happens | Why it stays | Test |
|---|---|---|
| What a node gives while it is cut off leaves only a `missing` line, if it is then revoked (the rest of K7) | To take records from a revoked key would let a thief write lines in the node's name, and close its chain. [A node in reach loses none](bug-revocation-lost-last-records.md) | `WhatACutOffNodeGivesAsItIsRevokedIsNeverListed` |
| The plain record loses its last second at a power cut, and a key can push out its own lines ([the rest of K26](bug-plain-record-lost-lines.md)) | It is promised to delay no call and to keep to `max_bytes`. A sync before each answer breaks the first, and keeping every line the second | `AKeyCanPushItsOwnLinesOutOfThePlainRecord` |
| A key that may only write learns from a refused condition where a patient has an entry (K61) | Marks that rise until one passes find the position, whatever the refusal hides. To refuse conditions to such keys would take the safety check from systems that are handed their marks | `AKeyThatMayOnlyWriteLearnsWhereAPatientHasAnEntry` |
| Each source counts gained patients alone (K72) | One count needs the gains in the replicated state | `EachSourceCountsGainsAlone` |
| Visits are kept beyond the period and the retention (K93) | Operators may lengthen the period, and an old visit then grants entries again. A node that had dropped it would withhold orders, or refuse reads for the new period | `VisitsOutlastTheScopeAndTheRetention` |
| A log that discarded before any node kept the sets refuses scoped reads for a period (K103) | Nothing is left that says whose patients were whose. A guess would leak orders or hide them. Logs that begin to discard today keep the sets | `ALogThatDiscardedBeforeItKeptTheSetsRefusesScopedReads` |
| A hospital that gains patients too fast waits for its older patients' orders too (K104) | A read is promised to be in order, and to wait at that limit and skip nothing. Holding back only the new patients breaks that | `GainingTooFastHoldsUpOrdersOnOlderPatientsToo` |
