# "Gone" sends a reader past entries that are left

**Open.** Found by a review of the known issues (K41).

**How it shows.** The error names the end of the declared range. `TestKnownBugGoneSkipsEntriesThatAreLeft` is so sent past ten entries that the same node serves.

**Cause.** The start [follows from the declaration alone](../../design/gone-only-by-declaration.md), so that it does not depend on who answers. Seven earlier fixes tried to search for a better one.

**What was done.** A node's message said "discarded for good". It says that a later start may still be read, as the Go client's does.
To name the first entry on the node's own disk was considered, and not built: the next node may not be able to read that start, which breaks promise 50.
A second position in the error, as a hint, would do, and needs a change of the schema and of each client.
