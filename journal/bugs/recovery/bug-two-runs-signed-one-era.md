# Two runs at once signed one era twice

**Found by** an independent check of the operator's tools (O06).

**How it showed.** Two overlapping runs of `consortium recover` both signed era 1, from positions 11 and 1. Both exited 0.

**Cause.** Each read `eras/` before the other wrote to it.

**Fix.** A run that may sign locks the registrar's folder first. The second is refused.

**Cost.** None is known.

**Tests.** `TestOnlyOneRecoveryIsSignedAtATime`.
