# "Gone" sends a reader past entries that are left

**Open.** Found by a review of the known issues (K41).

**How it shows.** The error names the end of the declared range. `TestKnownBugGoneSkipsEntriesThatAreLeft` is so sent past ten entries that the same node serves.

**Cause.** The start [follows from the declaration alone](../../design/gone-only-by-declaration.md), so that it does not depend on who answers. Seven earlier fixes tried to search for a better one.

**What was done.** A node's message said "discarded for good". It says that a later start may still be read, as the Go client's does.

**A failed attempt.** The node named the start of the whole blocks on its own disk that reach the end of the range. The expected failure then no longer showed, but:

- Two nodes named different starts, 18 and 28. Once the first had stopped, the second called entries gone that lay after 18. Promise 50 forbids naming a start that cannot be read.
- The node that held nothing still sent its reader past the entries of its peer, though it could serve them. The same holds for those that the archive has.
- `TestAnEntryThatSharesACertificateWithADiscardedOneIsNotCalledDiscarded` failed, since it requires the end of the range.

One position cannot be both below all that is left and sure to be readable: an entry may be left only on a node that is silent.
A second position in the error, as a hint, would do, and needs a change of the schema and of each client.
