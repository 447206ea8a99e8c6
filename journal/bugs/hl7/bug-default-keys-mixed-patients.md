# By default the bridges mixed two patients

**Found by** a review of the manual, and shown on real processes (K30).

**How it showed.** Two hospitals' patients with record number 1001 shared a key, and one patient had two.

**Cause.** With no `--authority` or `--system`, the key was a bare record number. There was only a warning.

**Fix.** Neither bridge takes orders until the operator has chosen. `--any-authority` and `--any-system` keep the earlier keys, for a log whose senders give the shared identifier anyway.

**Cost.** A bridge that had neither flag needs one before it starts.

**Test.** `TestNoBridgeGuessesWhichIdentifierTheHospitalsShare`.
