# Bugs of the bridges that are still open

Independent checks found them all. Unless a row says otherwise, its options were only reasoned through.

| Bug | Why it is open | `TestKnownBug…` |
|---|---|---|
| K20: with `--require-final-cr=false`, a stall at a stray 0x1C stores half an order | Up to the stall the bytes are exactly a whole message of such a sender. [No wait is long enough](bug-stall-stored-half-an-order.md) | `AStallAtAStrayEndByteStoresHalfAnOrder` |
| B21: a delivered mark gets `AR` while the archive is away, if another hospital's message on the patient is archived | The node must know that the entry is HL7, and for a scoped key that it is owed. That takes the body or the outline, or a new stored format. [One way was tried](bug-delivered-mark-waits-for-the-archive.md) | `ADeliveredMarkNeedsTheArchiveForAnUndigestedEntry` |
| K74: a FHIR id holds the patient's identifier | A bridge keeps nothing, so it finds a resource by that. To hide it needs a secret that all hospitals share, and new ids | `AResourcesIDHoldsItsPatientsIdentifier` |
| K102: a FHIR write needs its patient's archived entries, and a chart has a bound that any writer can pass | A write is judged by the whole chart. Digests, as for HL7, would be a new stored format | `AFHIROrderWaitsForTheArchive`, `OneWriterCanMakeAChartTooLarge` |
| K136: plain readers are given consumers' records, and bridges' notes | A read is a prefix of the log with no gap, and readers check that | `PlainReadersAreGivenConsumersRecords` |
| K90: a client that was long off cannot connect while the archive is away | It takes no head without a descent to the last that it saw. Without that it could go on in a fork | none: with three acceptors that had dropped the client's last block, and the archive's folder renamed, its append succeeded |
| K37: one node's word can leave an entry out for a JSON caller, or a bridge's write | A JSON caller talks to one node. A hospital's own node [can make its bridges' writes land anyway](../fhir/bug-write-was-answered-with-a-replaced-version.md) | `TestLimitTheOnlyNodeAskedCanLeaveAnEntryOutOfALookup` |

K115 is no hang. Text straight after a frame's end makes that end a stray byte, so the bridge reads on, and answers `AR` when the frame's 30 s are over.
`TestTextAfterAFrameIsAnsweredWhenItsTimeIsOver` shows that.
