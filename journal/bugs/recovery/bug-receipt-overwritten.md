# A new receipt overwrote the only record of a lost order

**How it showed.** After a restore, `append --receipts` gave a lost cancellation's position to a new order, and saved its receipt over the old one.
`orphans` then found none. It also stopped at any saved refusal. And if one receipt could not be saved, `append` exited without naming its writer,
though the later lines were in the log, so a resend doubled them.

**Cause.** Receipts were written with no look at what was there, and were not synced. `orphans` took every `.json` file for a receipt.
`append` said how to go on only after the cluster's failures, and not after its own.

**Fix.** A file with other contents is renamed to `POSITION.RANDOM.json`, and the new one is synced before its position is printed. `orphans` passes
over refusals. `append` names the line and the flags to go on with whenever a receipt, the evidence or the output could not be written.

The first fix named that file by its hash. An independent check found that two commands in one folder could then rename two receipts to one name
(`TestCommandsThatSaveAtOnceLoseNoDocument`).

**Tests.** `TestNoReceiptIsOverwrittenByAnother`, `TestOrphansPassesOverASavedRefusal`, `TestAppendSaysHowToGoOnIfAReceiptCannotBeSaved`. No test cuts the power under a receipt.

**Cost.** Two syncs for each saved receipt. A position that is saved again with another certificate leaves a second file.
