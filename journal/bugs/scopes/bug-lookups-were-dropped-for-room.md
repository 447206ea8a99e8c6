# Later lookups pushed a lookup out of scope out of every store

**How it showed.** An independent check set `max_bytes` to 1 MiB, and made 5,000 lookups (K02). The first was no longer listed.

**The cause.** `store.trim` dropped the oldest file of the largest series, of either kind.

**The fix.** It drops only routine records. A node whose own lookups out of scope have reached `max_bytes` refuses more, and says so among its problems. Keepers hold a node with no right to a seat to the same bound.

**The test.** `TestAFullSeriesRefusesLookupsAndDropsNone`.

**The cost.** The folder can outgrow `max_bytes`, by up to that much for each node that answers such lookups. A corrupt node with the right to a seat is not held to the bound. Routine records are still dropped, with a `missing` line, and none is archived.
