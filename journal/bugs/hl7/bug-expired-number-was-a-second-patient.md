# An empty or expired identifier counted as a second patient

**Found by** a check against faults that other projects' users have met (P01).

**How it showed.** An order with one present number got `AE`, and no flag helped.

**Cause.** `patient` counted every repetition of the authority's.

**Fix.** It passes over empty ones, and then those that had expired by MSH-7, if others remain. No message that was taken before gets another key.

**Cost.** None.

**Test.** `TestAnEmptyOrExpiredIdentifierIsNoSecondPatient`.
