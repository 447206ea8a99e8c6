# Enrolling by hand gave a new reader the whole log

**How it showed.** An independent check followed the deployment guide in a consortium that is scoped by default (K60). `consortium enrol --rights reader` gave the new key every patient, with no warning.

**The cause.** The default was applied to the consortium's file and to invitations. By hand, only a key that was scoped already needed `--whole-log`.

**The fix.** In such a consortium, a new reader, replica or gateway is refused unless it is given `scoped` or `--whole-log`. A renewal with the same key needs neither.

**Not chosen.** Adding `scoped` unasked would have a script's new warehouse or auditor read part of the log with no error. Exempting operators, or hospitals with a seat, would leave the guide's own case as it was.

**The test.** `TestEnrollingByHandGivesTheWholeLogOnlyIfAsked`.

**The cost.** Scripts that enrol such keys must add the flag. The independent checks' rigs do, so their copies add it wherever the rights lack `scoped`, and differ in nothing else.
