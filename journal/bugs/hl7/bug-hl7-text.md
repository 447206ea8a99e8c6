# The HL7 bridge misread a line feed, a misspelt condition and a full message type

An independent check found that `--annotate` cut an order at a line feed in a field. That very case no longer showed, but others of its kind did.

| What happened | Cause | Fix | Test, in `internal/tools/mllp` |
|---|---|---|---|
| An order got `AA`, and was delivered without a field's line that began with `ZKR`, or without its last line feed | A line feed may end a segment or be a field's text | A message that leaves this in doubt gets `AE`. Only the last segment's own line end is replaced | `TestWhatIsAcceptedIsDeliveredWhole` |
| An order with ` ZKC`, `zkc` or `ZKC^5` was appended with no condition | Any other segment is passed through | A line that begins with those letters must be a sound condition | `TestAMalformedConditionIsNotAPlainOrder` |
| `--type RDE^O11^RDE_O11` matched nothing, and the cursor moved past every message | Types were compared as text | They are compared by component, and a malformed one is a usage error | `TestATypeChoosesItsMessagesHoweverMuchOfItIsGiven` |

**Cost.** Those rare messages are refused. A ZKC segment that is run on to the one before it, with no line end, is still that segment's text.

An independent check found that such a message was still cut at delivery if it had been appended without the bridge. Its `Z` is now escaped, and nothing is removed:
`TestALineThatMayBeAFieldsTextIsNeitherCutNorAPlace`.
