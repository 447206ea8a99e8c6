# A Python consumer wrote over an HL7 bridge's place

**Found by** an independent check of the connectors (D71).

**How it showed.** It was started under the name of a running HL7 consumer, and was not refused. The bridge exited, and could not start again.

**Cause.** An instance in a record had gained the field `variant`. Python took a record with an unknown field there for malformed, and so took the consumer for new.

**Fix.** Python passes over unknown fields, as Go does, and keeps another instance's `variant`.

**Cost.** None.

**Test.** `test_an_hl7_bridges_record_is_in_force`, `test_a_record_with_fields_of_other_programs_is_in_force`.

## The package of 0a5b7b2

That package still took such a record for malformed. It passes over unknown fields only at a record's top level, so the variants have moved there, in Go and Python. Both forms are read.

An instance of 55d34d04 does not see the new form, and would run on beside another variant. So a new instance gives way to one that writes the old form, even if it joined first.

**Not chosen.** Waiting for the switch to protocol 9 would leave the bug until then, and the switch says nothing of consumers' releases. A new version of the records would stop every older instance.

**Test.** `TestAnOldPythonInstanceCanReadARecordWithAVariant`, `TestNoInstanceRunsBesideAnotherVariantOfTheLastRelease`.
