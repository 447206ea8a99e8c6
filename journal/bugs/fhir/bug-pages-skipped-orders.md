# A page from another bridge skipped orders

**Found by** an independent check of the FHIR bridge (B19).

**How it showed.** Paged oldest first at two bridges, a search lacked orders that the index still covered.

**Cause.** A link had a count, and the two charts began at different entries.

**Fix.** A link has the position of its first resource.

**Cost.** A link of an earlier release gets 410, and the search begins again.

**Test.** `TestPagesSkipNothingAtABridgeWhoseChartBeginsLater`.
