# `verify --era` said that a lost order's receipt stood

**How it showed.** After a recovery, an independent tester of the operator's tools gave `--era` the exported evidence of a recovered spare, and of a recovered folder that had not yet run. The command called a lost order's receipt valid and not overridden, and exited with 0. That broke promise 42.

**Cause.** Evidence has a recovery only once it has a charter of the new era. With none, the command took the receipt's era for the last.

**Fix.** If `--era` is given and shows no recovery after the receipt, the answer is `NOT DECIDED`, and the exit code 1. The exception is the file of the recovery that began the receipt's own era, since that names the era that is asked about.

**Test.** Two new cases of `TestVerifySaysThatAReceiptStandsOnlyWithADescentFromTheRecovery` fail without the fix. The tester's script now gets `NOT DECIDED`.

**Cost.** A receipt of the present era is `NOT DECIDED` against evidence too. Verify it without `--era`.
