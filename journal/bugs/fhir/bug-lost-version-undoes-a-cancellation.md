# A lost version that is appended again undoes a cancellation

**Found by** an independent check of the connectors, by reading. It is open, and was shown only on a log in memory.

**How it shows.** A restore loses versions 2 and 3. The order is cancelled, as version `1.2`. Someone appends version 3's payload, as `kestrel orphans` lists it, and the order reads as active.

**Cause.** `dropStale` compares versions' numbers, and not their eras.

**What a fix needs.** A version of an earlier era than the resource's last must be stale. A payload's era must then be bounded by its entry's, or any writer could hide all later versions. It was not tried.

**Test.** `TestKnownBugALostVersionThatIsAppendedAgainUndoesACancellation`.
