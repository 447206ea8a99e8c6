# Two revocations at once stopped the log for good

**Found by** an independent check of replacements (M01).

**How it showed.** One of five acceptors had lost its disk. Two hospitals each revoked their own node at the same moment, with no `--force`, and no quorum was left.

**Cause.** Each command judged by a status from before the other's request. No block shows who is down, so the log could not judge again.

**Fix.** A request names the block as of which it was judged. Once another seated member has been revoked or removed, honest nodes neither propose nor await it, and it must be judged again.

**Tests.** `TestOfTwoRacingCommandsOnlyOneTakesAMemberAway`, `TestOnlyTheLossOfASeatedMemberOvertakesARevocation`.
