# The first node to be given an archive made the log unhealthy for good

**Who found it.** An independent check of the operator's tools (Z06).

**How it showed.** The runbook has each node given an archive and restarted in turn. Thirty seconds after the first, the status said to stop no node, and only stopping the next could end that.

**Cause.** That node reported the archive's lag, though nothing can be left to an archive until most acceptors have its address.

**Fix.** Until then, on a log that has recorded no archive, the lag is a note that says to go on.

**Cost.** None.

**Tests.** `TestTheFirstNodeToBeGivenAnArchiveLeavesTheLogHealthy`.
