# `If-None-Exist` in Latin-1 missed its order, and made a second

**Found by** a check against faults that other projects' users have met (P09).

**How it showed.** The order's number had an umlaut.

**Cause.** Criteria that could match nothing were taken. An unescaped plus did the same.

**Fix.** Criteria must be UTF-8, and `If-None-Exist` must name an identifier of its own resource, if that has any. Otherwise the answer is 400.

**Cost.** A create on condition that some other identifier is absent must use a search's ETag.

**Test.** `TestCriteriaThatWouldMissTheirOwnOrderAreRefused`.
