# An acceptor took the recovery that has no entries

**Found by** an independent check of the operator's tools (O08).

**How it showed.** The runbook said to send a scoped hospital only `scoped-recovery-1`. Its acceptor took that, and answered the whole one with "Nothing was changed". When all did so, kept entries could not be read.

**Cause.** The two files have one format and one signature, and `node recover` did not tell them apart.

**Fix.** A node that holds the whole log refuses a plan that has no entries though the log must keep some, before it changes anything. The runbook goes by the node, and not by its hospital.

**Cost.** None is known.

**Tests.** `TestOnlyAScopedNodeTakesTheRecoveryThatHasNoEntries`.
