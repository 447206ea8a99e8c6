# Nodes that were behind could call a waiver done

**How it showed.** An independent tester [saw it by reading](../../checks/fixes-tried-heartbeats.md), and a test of the server then showed it. A node had last seen a member released. That member had since been given roles again, and was leaving once more.
The node answered a new `member waive` with "done, and it holds", though the log never had it. Two such nodes are enough for the command. The leaver would still be kept, so nothing would be lost.

**Cause.** [Commands that find nothing to do](bug-cancel-recorded-nothing.md) were made to wait for the log, but a waiver was left out.
A revocation and an upgrade are never undone within an era, so an old view cannot be wrong about those.

**Fix.** A waiver too is done only once the log has it.

**Test.** `TestANodeThatIsBehindTakesNoOldReleaseForAWaiver`, which fails without the fix.

**Cost.** To repeat a waiver takes a quorum, and adds a line to the actions.
