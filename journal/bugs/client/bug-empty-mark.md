# An empty mark made a conditional append a plain one

**How it showed.** The API guide's recipe took `as_of` from a lookup that had a second page, and so was empty. Two racing orders were both appended.
Reading the same code found two more ways to get a wrong answer about a condition, and both were then reproduced.

| Cause | Fix | Test, in `internal/server` |
|---|---|---|
| An empty `unchanged_since`, or `null`, read as no condition | The field is `optional`. Both are invalid | `TestAMissingMarkIsNotAPlainAppend` |
| `AppendBatch` looked for entries behind a condition in the request's order. The log goes by sequence numbers, so "dispense" landed after its order was refused | It goes by sequence numbers | `TestABatchTakesNoEntryBehindAConditionInAnyOrder` |
| Over gRPC a refusal travels in trailers, which outgrew the 8 KiB that common libraries allow | A proof of over 5,000 bytes is left out there. The reason and the winner stay, and `AppendBatch` gives the proof | `TestAFailedConditionFitsInGRPCsTrailers` |

**Cost.** A caller that sent an empty mark to mean none, as the Python client did, must leave it out. gRPC stubs must be generated again:
an old stub drops an empty string before it is sent, and no node can see that. A large refusal costs a gRPC caller a second call.
