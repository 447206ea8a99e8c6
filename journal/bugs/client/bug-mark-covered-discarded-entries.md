# A consumer's marks covered discarded entries that it had skipped

**Who found it.** An independent check of the consumers (D57).

**How it showed.** After `--skip` of discarded entries, an HL7 order on a delivered mark got `AA` beside an order that the listener never had.

**Cause.** The skip moved the record's `from`, but a running shard kept the lease that it had begun with.

**Fix.** A shard that skips discarded entries opens its sink again, with a lease from after them. That serves both kinds of skip. The script needs its pattern for the id widened, since [the id has changed](bug-skip-had-no-end.md).

**Test.** `TestASkipPassesOnlyWhatWasSettled` and `TestNoLeaseCoversWhatWaitedBehindADiscardedEntry`.
