# A fork exited 1 if its proof could not be saved

**Found by** an independent check of audits and receipts (N09).

**How it showed.** With a full disk under `--out`, an audit that found a fork gave the code for "not decided".

**Cause.** It returned that error before it chose the code.

**Fix.** The error is reported with exit code 3.

**Cost.** None is known.

**Tests.** `TestAForkGivesItsExitCodeThoughItsProofCannotBeSaved`.
