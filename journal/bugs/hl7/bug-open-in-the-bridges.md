# Bugs of the bridges that are still open

Independent checks found them all. Each option below was reasoned through, and none was built.

| Bug | Why it is open | `TestKnownBug…` |
|---|---|---|
| K31: a message with a mark beyond the log's end gets `AE`, and a copy in a paused bridge lands later. So does a FHIR write after its 412 | That copy has not been read yet, so nothing tells it from a message that is first sent later. `AR` would have the sender's own retries land it. A refusal in the log is sound. But under the patient's key it grants a scope and fails others' marks, and under another key it costs every conditional order a lookup | `AMessageOnAMarkBeyondTheLogLandsAfterItsAE`, `AWriteOnATagBeyondTheLogLandsAfterIts412` |
| K34: an HL7 feed passes over a FHIR cancellation | Translating it is a feature. Stopping the feed lets any FHIR writer stop every hospital's, against promises 41 and 56. A delivered mark does fail on such an entry | `AnHL7FeedPassesOverAFHIRCancellation` |
| K42: an engine that resends each `AR` of a batch alone lands a replacement without its refused cancellation | That resend has the bytes of the documented way to go on. `AE` in place of the `AR` breaks promise 182, and a bridge's memory binds no other bridge | `AReplacementThatIsResentAloneLandsWithoutItsCancellation` |
| K20: with `--require-final-cr=false`, a stall at a stray 0x1C stores half an order | Up to the stall the bytes are exactly a whole message of such a sender. No wait is long enough | `AStallAtAStrayEndByteStoresHalfAnOrder` |
| K38: a resend whose first copy cannot be read gets `AA` on its node's word | `AR` would stop resends while the archive is away, against promise 35. A proof with each digest is a new stored format | `AFalseDigestIsBelievedIfItsEntryCannotBeRead` |
| B21: a delivered mark gets `AR` while the archive is away, if another hospital's message on the patient is archived | The node must know that the entry is HL7, and for a scoped key that it is owed. That takes the body or the outline, or a new stored format | `ADeliveredMarkNeedsTheArchiveForAnUndigestedEntry` |
| K134: Kafka repeats entries once the broker has forgotten their place | Only the topic then says what it has. Reading it back would take every partition, for each shard | `KafkaRepeatsEntriesOnceItHasForgottenTheirPlace` |
| K102: a FHIR order that has left the index gets 503 | It needs digests for FHIR, or a longer index | `AnOrderBeyondTheIndexCannotBeCancelled` |

K115 is no hang. Text straight after a frame's end makes that end a stray byte, so the bridge reads on, and answers `AR` when the frame's 30 s are over.
`TestTextAfterAFrameIsAnsweredWhenItsTimeIsOver` shows that.
