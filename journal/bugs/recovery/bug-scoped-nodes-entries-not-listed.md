# Orders that survived only on a scoped node were on no list

**Found by** an independent check of the operator's tools (O03).

**How it showed.** Twenty acknowledged orders were in a scoped replica's folder and nowhere else. `orphans` said that the folder lacked them.

**Cause.** A scoped node keeps other hospitals' entries as excerpts, in a second pack store that `orphans` did not open.

**Fix.** It reads the excerpts, and checks each entry against its block's outline.

**What was tried, and what is left.** An era cannot keep such entries, since a block needs the body that its packer signed. So they take `--give-up`, and are listed.

**Cost.** None is known.

**Tests.** `TestOrphansAreFoundInAScopedNodesExcerpts`.
