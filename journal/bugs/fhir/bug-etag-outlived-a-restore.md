# An ETag from before a restore matched another HL7 message

**Found by** an independent check of the FHIR bridge (B05).

**How it showed.** The tag `1-1` let an update pass a cancellation that had taken the lost message's position.

**Cause.** The position in the tag had no era.

**Fix.** It is a mark, as in `1-1.5120`. Tags of era 0 are unchanged.

**Cost.** After a restore such a tag gets 412 even if its message survived, and the sender reads again.

**Test.** `TestATagDoesNotMatchAnotherMessageAtItsPositionAfterARestore`.
