# After one refusal, an orderly stop repeated entries

**Found by** an independent check of the connectors (Y08).

**How it showed.** A key was refused once while its shard had a backlog. SIGTERM then repeated 30 of its entries.

**Cause.** Once its first entry was taken, the key ran ahead of the shard's queue. A place can only name the head of that queue.

**Fix.** A key's entries go back into the queue once it has caught up with that head.

**Cost.** A sort of the queue each time that a key stops waiting.

**Test.** `TestAKeyThatHasWaitedRunsNoFurtherThanCanBeSaved`.
