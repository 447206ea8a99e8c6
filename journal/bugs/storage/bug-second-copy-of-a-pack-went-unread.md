# The second copy of a pack could be dropped with no reading of the archive

**Who found it.** An independent check of the fixes, by reading the code.

**How it showed.** Only in a test of the pack store. A pack is listed, dropped, and fetched again. When its new file came due, it made no block due, so nothing was read back. That copy can be the last sound one.

**Cause.** [A pack that expired unlisted](../archive/bug-damage-outlasted-its-mending.md#links-that-were-filled-with-needless-reading) makes no block due. The store forgot a listing once the pack was there, so a second copy passed for unlisted.

**Fix.** The store remembers every listing, within the same bound. Once it has forgotten one, it rules out no block at that height.

**Cost.** An entry in a map for each pack. Listings are forgotten sooner on a node that holds most packs, and it then reads back more.

**Test.** `TestASecondCopyOfAListedPackMakesItsBlockDue`.
