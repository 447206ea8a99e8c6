# A node cannot free its own full disk

**Open.** Found by a review of the known issues (K96).

**How it shows.** In `TestKnownBugANodeCannotFreeItsFullDisk` the disk has only the room that the node makes. It makes too little to open its stores.

**Cause.** A failed write stops the node, retention with it, and a drop begins by writing the catalog.

**A fix, not yet tried.** Keep a reserve file, give it up when the disk is full, and take in no block until retention has run. Without that last part the reserve would only fill too.
