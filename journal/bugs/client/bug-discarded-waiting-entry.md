# One discarded entry that was waiting ended every instance

**Found by** an independent check of the consumers (C05).

**How it showed.** A refused entry waited until the log discarded it. After the next restart every instance exited 1, even with `--skip`.

**Cause.** The instance's one reader went back to the oldest waiting position, and its error ended the instance.

**Fix.** Each shard reads its inherited entries by itself (`consumer/inherit.go`). If one is discarded, its key is not known, so that shard waits for `--skip POSITION-discarded`.
The entry's ordinary id does not do, since the key's later entries are left out with it, and a person must know that.

**Cost.** A new holder makes one small read for each waiting key, and a second pass over the range.

**Left.** A Python instance leaves nothing waiting, but can inherit from a Go instance. It still goes back with its one reader.

**Test.** `TestAWaitingEntryThatIsDiscardedHoldsUpOnlyItsShard`.
