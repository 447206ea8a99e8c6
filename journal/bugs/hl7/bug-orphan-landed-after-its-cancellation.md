# An orphan landed after its order's cancellation

**Found by** an independent check, on real processes (Y05).

**How it showed.** A restore lost an `NW` and an `XO`. The first order was entered again, and both were cancelled. The lost messages were then sent again, and the charts ended `NW, CA, NW` and `NW, CA, XO`.

**Cause.** A number may be placed again after its cancellation, and a change was never judged. The log has no trace of an orphan.

| Option | |
|---|---|
| `kestrel orphans` adds a condition on the restore's position | It misses an engine that sends from its own queue. A patient's first orphan would also fail the second, which may be its cancellation |
| After a restore, no number is placed again without a mark | Senders that change an order by `CA` and `NW` would lose every change |
| Put the times in the digests | A new stored format, and nodes' present digests would lack them |
| **Read the later messages about the order, and compare the senders' own times** | Built. It runs only on a restored log, and not for what was surely written since the bridge started |

The same rule keeps a lost change from undoing a later change, and a lost placing from following its re-entry.
Equal times are the hard case: a `CA` and an `NW` of one second are a change, and a sender with a fixed stamp proves nothing. So they pass only if the cancellation reached the log promptly.

**What failed.** At first any cancellation was refused after a later placing. Clocks that go back an hour would then leave an order live. An order's first cancellation is now always taken.

**FHIR.** A lost version already could not undo a cancellation. Sent as a PUT with no condition, it could undo another update. Its `meta` shows its era, so it now gets 409.

**Cost.** On a restored log, for up to 15 hours after a bridge starts, an order costs a lookup, and a change reads the patient's last day of messages. Those reads wait for the archive. The rate was not measured.
In the hour after the clocks go back, such a bridge can refuse a change whose time has no zone.

[A later change](bug-bridges-differed-on-orphans.md) put the times in the digests after all.

**Left.** An orphan whose times are all new has the bytes of a new message (`TestLimitAnOrphanWithOnlyNewTimesIsTakenForANewMessage`).

**Test.** `TestAnOrphanDoesNotUndoALaterMessage`, `TestOnARestoredLogOnlyAPossibleOrphanWaitsForTheArchive`, `TestALostUpdateDoesNotUndoALaterOne`.
