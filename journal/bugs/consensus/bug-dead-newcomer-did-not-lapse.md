# A dead newcomer did not lapse if another change counted on it

**Found by** an independent check of replacements and revocations (M08).

**How it showed.** n1 was being replaced by a dead spare, and n2 by a spare of n1's hospital. The second still waited after 100 s, and `cancel n1` was refused.

**Cause.** Giving n1 its roles back would have given its hospital a majority.

**Fix.** From protocol 8 that hospital's unseated newcomer lapses too, and its command says so. `cancel` undoes no other change, so it names the one `member replace` that undoes both.
Refusing the second request was rejected, since it is sound whenever the first newcomer is.

**What is left.** A log has the bug until it is switched.

**Tests.** `TestADeadNewcomerLapsesWithTheChangeThatCountedOnIt`.
