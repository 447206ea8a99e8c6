# A resend with a scoped mark got `AE` once the key was widened

**Found by** an independent check of the HL7 bridge (B11).

**How it showed.** The message was in the log.

**Cause.** The mark was refused by the key's rights, before the search for a first copy.

**Fix.** The same as for [a stricter bridge](bug-ae-for-a-stored-message.md).

**Cost.** The same.

**Test.** `TestAStoredMessageIsNotRefusedByAStricterBridge`.
