# An HL7 feed passed over FHIR orders and cancellations

**Found by** an independent check of the bridges (K34).

**How it showed.** A listener had an order, and never heard of its cancellation by FHIR.

**Cause.** The feed delivered only entries that are HL7 messages.

**Fix.** Each FHIR resource is delivered as an `MDM^T02` document of its patient, which quotes it. `--without-fhir` turns that off. A delivered mark still fails on such an entry, since no system has acted on the document.

**Not chosen.** Translating to `RDE` could give a wrong dose. Stopping the feed for a person would let any FHIR writer stop every hospital's.

**A check of the fix** found that `--without-fhir` was no part of any filter. Instances must now agree on it (BA04, `TestAVariantChangesOnlyOnceNoOtherInstanceRuns`), a cursor remembers it (BA05, `TestACursorThatPassedOverFHIRSaysSo`), and it drops a waiting notice (BA07, `TestWithoutFHIRFreesAFeedFromAWaitingNotice`). An instance of 0a5b7b2 cannot be kept out, and delivers no notices.

**Cost.** A listener that refuses `MDM` now holds its feed, or that patient, until it takes them or the flag is given. A feed with `--type` or `--addressee` gets only what it names.

**Test.** `TestAFeedTellsOfAFHIRCancellation`.
