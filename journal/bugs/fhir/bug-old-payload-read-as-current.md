# A cancelled order read as active once its cancellation had left the index

**Found by** an independent check of the FHIR bridge (B07).

**How it showed.** Its first payload had been appended again, and was the only version in reach.

**Cause.** The first version in a chart was trusted, even if the chart lacked its start.

**Fix.** There, a version is in doubt until one has a condition, as each bridge's append has. A request for it gets 503, and a search warns of it. A writer that forges a condition could as well forge a higher version.

**Cost.** A payload that an operator has rightly appended by hand cannot be read through FHIR on such a chart.

**Test.** `TestAnOldPayloadThatIsAppendedAgainNeverReadsAsCurrent`.
