# After an anchor, a new client could not read the log

**How it showed.** One restart and then `consortium anchor`: `kestrel read` gave no entry at any node, and blamed each for "a bad proof".
The HL7 bridge delivered nothing. The status was healthy.

**Cause.** A page may hold blocks of three rounds or more. The client fetched only the charters of the first and the last, and counted on the
second fetch for those between. But a node that is asked by a new client skips to the latest anchor. A node that passes on another's
commits (`internal/server`, `fetchLineage`) did the same. The Python client always fetched each block's.

**Fix.** Both fetch the charter of every block.

**Tests.** `TestANewClientReadsAPageWhoseLastRoundIsAnchored` in `client`, and `TestANodeThatPassesOnACommitFetchesTheChartersBelowAnAnchor` in `internal/server`.
The client tests' fake node never skipped to an anchor, and now does.

**Cost.** One more call for each round below the anchor in such a page.
