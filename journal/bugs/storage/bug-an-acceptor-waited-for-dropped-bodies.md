# An acceptor was stuck after its snapshot rotted

**Who found it.** An independent check of storage (S16).

**How it showed.** On a log with `discard`, an acceptor started with a rotten snapshot. It counted no new block as whole for over 90 s.

**Cause.** It replayed old blocks, and retention dropped their bodies after the walk had counted them. The walk then waited 5 s for each block's sync, one after another.

**Fix.** The walk does not wait for a block whose body is neither stored nor queued.

**Cost.** None.

**Tests.** `TestAWalkDoesNotWaitForTheSyncOfALostBody`.
