# A replica's full series of lookups blocked its other records

**How it showed.** An independent check of the fixes to scopes raised `max_bytes` at a replica alone (D03). The keepers refused its lookups out of scope, and then got none of its routine records.

**The cause.** That series was pushed first, and its refusal failed the whole push.

**The fix.** A node with no right to a seat pushes its routine records first, and a keeper takes those whatever else it refuses. The message says to raise the setting at the acceptors too.

**The test.** `TestKeepersWithNoRoomForAReplicasLookupsStillTakeItsOtherRecords`.

**The cost.** None. The status still does not show a keeper's refusal.
