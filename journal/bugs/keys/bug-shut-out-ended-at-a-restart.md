# A key that was shut out was served again after a restart

**Found by** a reading of the runbook (K81), and shown on real processes.

**How it showed.** A key was shut out for an hour. One node restarted, and gave it a new order.

**Cause.** The order was only in memory.

**Fix.** A node saves its orders in `shut-outs` before it answers, each with its operator's certificate, so that a gateway can still ask whether that is revoked.

**Cost.** One sync for each order.

**What is left.** The command refuses to shut out an operator or a seated node, since one operator could otherwise depose the rest, or stop the log.

**Tests.** `TestAShutOutOutlastsARestartButNotItsOperatorsKey`.
