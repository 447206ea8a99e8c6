# One node's heartbeats filled another's memory

**How it showed.** Each heartbeat named another leader that did not exist. In 30 s an acceptor had gained 1.3 GB, for good.

**Cause.** The network kept a record for every leader that any heartbeat named, and for every one that the core then looked for.

**Fix.** One node may name 64 leaders that are no members here. Further names are taken out of its heartbeats. A name that proves to be a member's no longer counts.

**Test.** `TestOneNodeCanNameOnlySoManyUnknownLeaders`, in `internal/node`.

**Cost.** None to an honest node.
