# `/healthz` and `/readyz` answered 200 while the disk hung

**Found by** an independent check of clocks and monitoring (T08).

**How it showed.** An acceptor's syncs had hung for 30 s. The status said so, and `/healthz` answered 200.

**Cause.** Neither probe looked at the age of the present sync.

**Fix.** Both answer 503 once a sync has taken 20 s. The status speaks after 5 s. That bound was not used, since disks that are all slow would then have every acceptor restarted.

**Cost.** A supervisor restarts a node whose one sync takes over 20 s. A node with nothing to write does not notice a hung disk.

**Test.** `TestTheProbesFailWhileASyncHangs`.
