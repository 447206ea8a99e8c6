# An order that had left the index could not be cancelled

**Found by** an independent check of the bridges (K102).

**How it showed.** Every request for it got 503.

**Cause.** The bridge read a chart only by lookups.

**Fix.** Before an update by id, it reads the patient's entries backwards from where the index begins, by a filtered read, until it has a version. It caches each step.
A scoped key's read could lack the latest version. The outlines show each entry that is withheld, so with `Query.Whole` the read now names it, and the chart begins after it.

**Left.** A FHIR read does not go back, since a filtered read names no user for the record of access. For the same reason a scoped key cannot go past an entry that it is not owed.

**Cost.** That reads the outlines of all the log between, from the archive.

**Test.** `TestAnOrderBeyondTheIndexCanBeCancelled`, `TestAScopedKeyCancelsAnOrderBeyondTheIndexIfItIsOwedAllSince`, `TestAWholeReadNamesAnEntryThatIsNotOwed`, `TestKnownBugAnOrderBeyondTheIndexCannotBeRead`.
