# Going back for FHIR resources missed those that had waited

**Found by** an independent check of the connectors (D52).

**How it showed.** A listener refused a cancellation's document, and the operator gave `--without-fhir` for a while. Going back as the bridge said did not deliver it.

**Cause.** The flag drops waiting documents, which lie before the cursor, and `no_fhir` had only the cursor's position.

**Fix.** The cursor is saved with the document's position before the file is removed.

**Cost.** Going back repeats the HL7 messages since then too, under their ids.

**Test.** `TestWithoutFHIRFreesAFeedFromAWaitingNotice`.
