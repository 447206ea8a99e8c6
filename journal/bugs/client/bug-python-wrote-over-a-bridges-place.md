# A Python consumer wrote over an HL7 bridge's place

**Found by** an independent check of the connectors (D71).

**How it showed.** It was started under the name of a running HL7 consumer, and was not refused. The bridge exited, and could not start again.

**Cause.** An instance in a record had gained the field `variant`. Python took a record with an unknown field there for malformed, and so took the consumer for new.

**Fix.** Python passes over unknown fields, as Go does, and keeps another instance's `variant`.

**Cost.** None.

**Test.** `test_an_hl7_bridges_record_is_in_force`, `test_a_record_with_fields_of_other_programs_is_in_force`.

## What is left

The package of `0a5b7b2` still takes such a record for malformed: its `decode_record` was run on one. It passes over unknown fields only at a record's top level.
So the cure is to move the variants there, which changes the record's format. `TestKnownBugAnOldPythonInstanceCannotReadARecordWithAVariant` shows the field.
