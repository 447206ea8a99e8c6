# An abandoned request for charters raced with the next

**How it showed.** The race detector failed `TestANewEraReplacesAStolenRoot` now and then, in `Client.Charters`. Only a request whose answer was thrown away could be wrong.

**Cause.** An attempt that had lost to another node's read the page's start while the loop was setting it.

**Fix.** The start is encoded before any attempt begins. The other callers of `pick` were read, and share nothing that changes.

**Test.** `go test -race ./client -run TestChartersSharesNothing`. Without the fix the detector reports the race.

**Cost.** None.
