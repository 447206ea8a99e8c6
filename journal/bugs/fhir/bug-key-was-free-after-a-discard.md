# An `Idempotency-Key` served a second patient once its claim was discarded

**Found by** a check of [the claims](bug-key-with-other-content.md#what-is-left), on real processes.

**Cause.** The index keeps only the key and the position of a discarded claim. A write that found one claimed again, since the claim might have been its own.

**Fix.** The claim's writer sends a second note right behind it, under a key that names the patient too. A writer's entries land in order, so a patient's note that lies between the first claim and any second is the owner's.
That needs only positions. A lookup begins just after its key's last discarded entry, so the bridge finds them all by lookups that end ever earlier (`LookupOptions.Before`). No write claims again.

| Not chosen | Why |
|---|---|
| The patient's note before the claim | The loser of a race has one too. That was the earlier attempt, which did not compare positions |
| The note at exactly the claim's position + 1 | Two entries of a writer can fall in two packs, with others' entries between |
| A conditional claim, so that there is only one | A loser's claim takes no position, and its second note would pass for the winner's |
| 409 for a patient who is not shown to be the owner | A claim of 55d34d04 has no second note, so its owner's copy may still land. Only 503 is true |
| 503 for everyone after a discard | It needs no second note, and refuses the resend of a write that claimed and was never appended |

**Cost.** A write with a key takes three entries, on every log, and still two commits. The rate was not measured.
The owner's unstored write gets 503 after a discard, and needs a new key, if its second note was lost with its bridge, or if a racer's claim came between its two notes.

**Test.** `TestAKeyServesOnePatientThoughItsNotesAreDiscarded`, `TestTheLoserOfARaceDoesNotGainAKeyByADiscard`, `TestAWriteLandsThoughItsOwnClaimIsDiscarded`.
