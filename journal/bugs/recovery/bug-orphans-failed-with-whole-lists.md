# `kestrel orphans` failed though its lists were whole

**Found by** an independent check of the operator's tools (O13).

**How it showed.** Given a scoped replica's folder beside the acceptors', it exited 1 and named all twenty abandoned blocks as lacking. A folder beside the archive did the same.

**Cause.** Each source's lack was a gap at once, whatever the others gave.

**Fix.** Lacks are judged once, after all sources. One without a header is let go by its height only after a first recovery with no fork, when no two abandoned blocks can share a height.

**Cost.** None is known.

**Tests.** `TestWhatOneSourceLacksIsNoGapIfAnotherHasIt`.
