# A recovery took a refusal for silence

**How it showed.** An independent tester of the operator's tools gave `consortium recover` a revoked profile while two of three nodes were committing.
It said that no node had answered, and signed an era.

**Cause.** The check that the old log is over dropped every error from connecting.

**Fix.** It first begins a TLS handshake at each address, and notes whose certificate is shown, under whatever root. If that node then cannot be asked, or denies a question, the command fails.
Stopped and frozen nodes show no certificate. `--despite` passes over a node that cannot be stopped, such as one that is still under a replaced root.

**Test.** `TestARecoveryDoesNotTakeARefusalForSilence`.

**Cost.** One more handshake for each address, which takes 5 s if a node is frozen. A running node that is no member yet must be stopped too, or named with `--despite`.

**A second tester** left one node running under the old root. It listed the others, so they counted as having answered, and an era was signed beside a live log.
A node has now answered only if a call to it succeeded, and one that runs and gives no status stops the recovery (`TestARecoveryDoesNotTakeANodeThatIsListedForOneThatAnswered`).
