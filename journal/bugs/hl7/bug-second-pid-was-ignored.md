# A second patient with no shared identifier was ignored

**Found by** a lead of an independent check of the connectors.

**How it showed.** In a unit test, the message had the first patient's key.

**Cause.** Only PID segments with the authority's number were compared.

**Fix.** Such a message gets `AE`.

**Cost.** None.

**Test.** `TestASecondPIDWithoutTheSharedIdentifierIsRefused`.
