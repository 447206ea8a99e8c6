# `member replace` said that a dead newcomer had taken over

**Found by** an independent check of replacements and revocations (M19).

**How it showed.** `replace n4=n5`, of a newcomer that had no seat, exited 0 while n5 was down and the first leaver was still needed.

**Cause.** The command waited only for its leaver to have no seat, and to be released.

**Fix.** It waits for its newcomers' seats too. It fails if one of them is replaced or removed before it has one.

**Tests.** `TestAReplacementAwaitsItsOwnNewcomersSeat`.

**What is left.** The fix is in the nodes, and the command believes any two. So two acceptors of an earlier release still end it early, whoever leads (`TestKnownBugOldNodesCanSayThatADeadNewcomerTookOver`, with scripted nodes).
The client could look for the newcomer's seat itself, but such a node says no more once it is done, so the client would need its own watch for lapses and cancellations. That was not tried.
