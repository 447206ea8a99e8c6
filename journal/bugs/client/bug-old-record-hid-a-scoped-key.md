# An HL7 consumer's marks covered what a scoped key had passed over under 0a5b7b2

**Who found it.** An independent check of the consumers (D58).

**How it showed.** A consumer ran with a scoped key at `0a5b7b2`, and went on at the next release with a wider one. An order on its mark got `AA` beside one that its hospital never saw.

**Cause.** That release's record does not say what kind of key wrote it, and it was taken for one of the whole log.

**Fix.** The HL7 bridge presumes that it was scoped, as it does for a cursor. The cost is that marks of an upgraded consumer get `AE` for patients with earlier entries, unless the operator says `--never-scoped`. Nothing in the log tells which key wrote a record, since a node may have signed it.

**Test.** `TestARecordThatNamesNoKindOfKeyCanBePresumedScoped`.
