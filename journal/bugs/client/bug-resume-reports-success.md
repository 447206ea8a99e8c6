# `Writer.Resume` reported success for a refused order

**How it showed.** An `AppendIf` ended in `ErrOutcomeUnknown` because its caller's context had ended. `Resume`, which the guide names for that case,
returned nil and never called `done`, whether the order landed or lost. After `ErrGap`, it returned a retryable error for ever.

**Cause.** The result went to a channel that nobody read any more. `Resume` knew only the entries that the client itself had given up on.

**Fix.** The writer keeps such results, and `Resume` hands them over. If one took no position, `Resume` returns an error that is not retryable, once.
The same holds for an entry that was never sent, and for one that is refused between two calls of `Resume`. After a gap its error is final.

**Tests.** In `client`: `TestResumeGivesTheResultOfAnEntryWhoseContextEnded`, `TestResumeAfterAGapDoesNotSayToTryAgain` and `TestNoEntryThatAddedNothingPassesForSettled`.

**Cost.** A writer whose caller never calls `Resume` keeps up to 64 MiB of such results. Beyond that it drops the oldest, and `Resume` says that their outcome is unknown.

An independent check found that a `Resume` which could not settle an entry, as after `ErrUntraceable`, failed just as if the entry had taken no position.
Its error is now `ErrOutcomeUnknown` too: `TestResumeThatCannotSettleAnEntrySaysThatItsOutcomeIsUnknown`. One line of an older test required the opposite, and now requires this.
