# A third hospital's ask for a scope's period erased the first's

**Found by** an independent check of replacements and revocations (M07).

**How it showed.** Two hospitals asked for 90 days, and the period stayed, because a third had asked for 30 in between.

**Cause.** The state had room for one ask.

**Fix.** From protocol 8 it keeps each operator's. All end when the period changes. The status shows the latest.

**What is left.** A log has the bug until it is switched.

**Tests.** `TestAThirdHospitalErasesNoAsk`.
