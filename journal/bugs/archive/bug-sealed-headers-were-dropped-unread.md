# Sealed headers were dropped on a listing alone

**Who found it.** [An earlier check](../../checks/check-custody.md), by reading.

**How it showed.** In a test, a sealed object rotted and kept its size. The node was allowed to drop the headers.

**Cause.** A node read back only the headers of which `evidence/` has no second copy. That copy may have rotted too, and below an expiry no drop reads it.

**Fix.** Every node reads a tile back before it drops its headers.

**Cost.** One object read and verified by each node for every 8,192 blocks.

**Tests.** `TestSealedHeadersAreReadBackBeforeTheyGoThoughEvidenceShouldHaveThemToo`.
