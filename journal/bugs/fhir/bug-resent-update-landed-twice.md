# A resent update landed again, and undid a later change of dose

**Found by** an independent check of the FHIR bridge (B09).

**How it showed.** The log had discarded its first copy, well within the resend window.

**Cause.** Only creates checked that the chart covers the window.

**Fix.** So does an update with no `If-Match`, unless the chart has the resource's first version.

**Cost.** Such an update gets 503 on a log that is shorter than the window. With `If-Match` it goes on.

**Test.** `TestAResentUpdateWhoseFirstCopyIsGoneDoesNotLandAgain`.
