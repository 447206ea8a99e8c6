# A note's line `MRG`, `DSC` or `MSH` got its order refused

**Found by** an independent check of the connectors (Y05).

**How it showed.** A sound order got `AE` as a merge, a fragment or two messages. A line `PID` could be a second patient.

**Cause.** `split` cuts at line feeds too.

**Fix.** A bare name counts only if it would be delivered as a segment. `split` is unchanged, since stored digests rest on it. In a batch, a line `MSH` still spoils the count, and the batch is refused whole.

**Cost.** None.

**Test.** `TestANotesLineThatIsASegmentsNameIsText`.
