# An `AE` called a delivered document undelivered

**Found by** an independent check of the connectors (D56).

**How it showed.** A listener had a FHIR order as a document. An order on a later mark got `AE`, which said that the entry was never delivered.

**Cause.** The text was older than the documents.

**Fix.** The `AE` says that no delivered mark covers such an entry, and that one from `kestrel lookup` does.

**Not chosen.** Letting the mark cover it, as the check expected. A pharmacy's system checks no document for conflicts, so an order could then land beside a drug that it knew nothing of.

**Since then** ZKC-2 lists the documents that the sender has read, and the mark covers those. A mark cannot say so by itself: no consumer records when it had `--without-fhir`.

**The check's script** wants `AA`, and so still fails. A copy passes, which takes an `AE` if that is true, names the document's entry, stores nothing,
and the order then lands once on a mark from `kestrel lookup`. So it shows that the refusal is sound, and not that the restriction is gone.

**Test.** `TestAMarkThatFailsOnAResourceDoesNotCallItUndelivered`, `TestKnownBugNoDeliveredMarkCoversAFHIRDocument`.
