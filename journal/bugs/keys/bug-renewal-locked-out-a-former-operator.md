# A renewal locked out a former operator

**Found by** an independent check of the fixes to recovery, audits and keys (G07).

**How it showed.** A key was renewed without its operator's right. `join` exited 0, and the profile could not be loaded.

**Cause.** A renewal [keeps the profile's text](bug-renewal-overwrote-the-profile.md), and so kept the operator's `enrolment`.

**Fix.** The setting is taken out if the issued profile has none.

**Cost.** None is known.

**Tests.** `TestAProfileLoadsAsRenewalsGiveAndTakeTheOperatorsRight`.
