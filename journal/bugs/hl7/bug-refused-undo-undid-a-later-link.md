# A refused undo undid a later link when it was sent again

An `ADT^A37` for two keys that no link joined got `AE`, and a `$unlink` got 422. Once the two had been linked, the same request was taken, and parted the chart.
So a request landed after its final refusal, and promise 343 was broken. An engine that replays its error queue would do it.

**Cause.** A note ties an undo to the link that it first met. An undo that met none wrote no note, so its resend looked new.

**Fix.** Such an undo writes a note too, which says that it met no link. That costs one entry for each such request.
A sender whose undo overtook its link must now send it under a new control id or `Idempotency-Key`, and the refusal says so.

The test is `TestARefusedUndoSparesALaterLinkWhenItIsSentAgain`.
