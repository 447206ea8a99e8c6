# The entry that `consumer.Each` handed over was wiped

**Found by** an independent check of the consumers (C13).

**How it showed.** A program that kept the pointer had position 0, no key and no payload.

**Cause.** The pointer was into the backlog, which clears what is delivered.

**Fix.** `Each` hands over a copy. A `Sink` is given the backlog's own slice, and its contract says so: copying a whole backlog for each delivery would take quadratic time.

**Cost.** One small copy for each entry.

**Test.** `TestAnEntryThatEachHandsOverMayBeKept`.
