# `kestrel scope accept` took a copy that nothing had checked

**How it showed.** Lost disks leave one hospital with sets of patients that [no countersignature covers](../../design/countersigned-sets.md#what-is-left). It leaves a patient out of its copy, and an operator accepts that.
Every node then called its sets whole, and a scoped hospital was not given that patient's orders, with no error.

**Cause.** The operator had nothing to judge by. The outlines were discarded, so the copy was the only record, and consent added no knowledge.

| Option | |
|---|---|
| Let an accepted copy grant entries, and never deny one | Most entries are not owed, so each read would be incomplete, just as with no copy |
| Have each scoped hospital accept for itself | It moves the guess to the victim, and the answer is as wrong |
| Check each hospital's rows against its own scoped node's | Sound, but only where that node has kept its disk. Not built |
| **Remove the command** | Done. The hole stays, and reads that depend on it are refused as incomplete |

The first three were judged by reading. With the command went its call, the file `unproved`, and the mark that copies and countersignatures carried for it. None had been released.

**Cost.** A wrong answer became a wait, which can be a whole period: a year by default. Scoped hospitals read with keys for the whole log meanwhile, or operators shorten the period.
It takes a log that discards, and visits that no countersignature covers, which are mostly those from before protocol 9. Then either all but one hospital lose their sets, or one loses them and the rest differ.

**Tests.** `TestALoneCopyThatLacksAPatientHidesNoOrder`, and for the wait `TestKnownBugALoneCopyOfTheSetsThatNothingProvesRefusesScopedReads`.
