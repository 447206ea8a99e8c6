# A running client ignored a renewal with a new right

**Found by** an independent check of clocks and certificates (T03).

**How it showed.** A bridge kept its old certificate, and stopped delivering when that ended, though its folder had a valid one.

**Cause.** A renewed certificate had to have the very same rights, and a client dropped the error.

**Fix.** A client takes up other rights, since the nodes judge those. A change of scope, or of a node's rights, still takes a restart, and `join` says so.

**Cost.** None is known.

**Tests.** `TestARunningClientTakesUpARenewalWithAnotherRight`.
