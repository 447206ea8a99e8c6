# Bugs of the bridges that are still open

Independent checks found them all. Each option below was reasoned through, and none was built.

| Bug | Why it is open | `TestKnownBug…` |
|---|---|---|
| K20: with `--require-final-cr=false`, a stall at a stray 0x1C stores half an order | Up to the stall the bytes are exactly a whole message of such a sender. No wait is long enough | `AStallAtAStrayEndByteStoresHalfAnOrder` |
| K38: a resend whose first copy cannot be read gets `AA` on its node's word | `AR` would stop resends while the archive is away, against promise 35. A proof with each digest is a new stored format | `AFalseDigestIsBelievedIfItsEntryCannotBeRead` |
| B21: a delivered mark gets `AR` while the archive is away, if another hospital's message on the patient is archived | The node must know that the entry is HL7, and for a scoped key that it is owed. That takes the body or the outline, or a new stored format | `ADeliveredMarkNeedsTheArchiveForAnUndigestedEntry` |
| K134: Kafka repeats entries once the broker has forgotten their place | Only the topic then says what it has. Reading it back would take every partition, for each shard | `KafkaRepeatsEntriesOnceItHasForgottenTheirPlace` |
| K102: a FHIR order that has left the index gets 503 | It needs digests for FHIR, or a longer index | `AnOrderBeyondTheIndexCannotBeCancelled` |

K115 is no hang. Text straight after a frame's end makes that end a stray byte, so the bridge reads on, and answers `AR` when the frame's 30 s are over.
`TestTextAfterAFrameIsAnsweredWhenItsTimeIsOver` shows that.
