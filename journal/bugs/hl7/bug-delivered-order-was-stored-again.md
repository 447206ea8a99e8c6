# A delivered order that was passed on was stored again

**Found by** a trial of an ordinary day, with three hospitals.

**How it showed.** A hospital's order came back on its feed, and its engine passed that on to its bridge. It was stored as new, after its cancellation.

**Cause.** A delivered message has [the bridge's own control id](bug-delivered-control-id.md), so no digest matched it.

**Fix.** That id, and the `ZKR` segment, name a position. The bridge reads that entry, and answers `AA` with it if the type and all segments after the header are the same. That holds for another hospital's order too.
The FHIR bridge had the same fault for a stored payload with no identifier. It knows one by the request's tag, which only the log's copy has.

**Not chosen.** Leaving a hospital's own messages out of its feed: its pharmacy needs them, and another hospital's would still be stored twice.
Refusing every id of that form: a dispense may keep its order's id.

**Cost.** One read for each message that names a position.

**Left.** An engine that replaces the id, and has no `ZKR`, sends the bytes of an order that is placed again.

**Test.** `TestADeliveredMessageThatIsPassedOnIsNotStoredAgain`, `TestAControlIDThatOnlyLooksDeliveredIsTheSenders`, `TestAStoredVersionThatIsPassedOnIsNotStoredAgain`.
