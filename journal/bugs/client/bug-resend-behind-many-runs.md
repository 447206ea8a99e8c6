# A resend was untraceable on a short log

**Found by** an independent check of the core (X04).

**How it showed.** A writer had had over 16,384 packs, several to a block. A resend of its first entry was told to stop, though nothing was discarded.

**Cause.** The search counted runs against its bound on blocks.

**Fix.** It counts blocks.

**Cost.** None.

**Test.** `TestAResendIsFoundBehindManyRunsInFewBlocks`.
