# `orphans` could not take a node as a source

**Found by** an independent check of the operator's tools (W03).

**How it showed.** With `--profile` and `node:n1`, it said to name a profile.

**Cause.** Its reader of sources was given no flags. Nor was that of `recover --evidence`.

**Fix.** Both get their command's.

**Cost.** None is known.

**Test.** `TestOrphansAsksANodeWithItsProfile`.
