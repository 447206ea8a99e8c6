# `node recover`, repeated after its disk had filled, left entries behind

**How it showed.** The history was being copied to a new disk, which filled. With room made, the same command succeeded. The new era was never healthy,
and reads stopped at a block whose bodies only the old folder had.

**Cause.** History was copied only where an *outline* was missing, and outlines became durable before their bodies. For the same reason, a second `--history` folder
never gave the bodies that the first lacked. And closing the pack store hid an earlier failure, so the command could also succeed at the first attempt.

**Fix.** After the outlines, each folder gives every body that is still missing. The pack store's failure fails the command, before the hard state is written.
Every folder that was set aside is used as history. A mark or a folder that cannot be looked at is an error, and no longer counts as absent.

**Tests.** `TestApplyingCanFailAtAnyWriteAndBeRepeated` and `TestEachHistoryGivesTheBodiesThatOnlyItHas`.

**Cost.** The copied outlines are read once more for each folder of history.

**An independent check** found that the mark was written after the seat. If that failed, or the machine stopped, the node had a seat and no mark, and a new disk got the seat again.
The mark now comes first. A second file, in the data folder, shows that the seat has yet to be written, so that a repeat still gives it (`TestNoSeatIsGivenWithoutItsMark`).

A second check found that this file gave the seat again from any copy of the folder that was made after a failed attempt. It now counts only until an attempt has
finished, which a further mark beside the key records (`TestACopyFromAFailedAttemptGivesNoSeatAgain`). A copy can still give the seat again if the attempt that gave it
stopped just before that mark, and the node was then started without the repeat that the command asks for.
