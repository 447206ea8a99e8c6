# A dead acceptor was awaited for sets that it never had

**How it showed.** An independent check of the fixes to scopes rolled an upgrade over a log that discards, and then killed an acceptor (D02). It was never released.

**The cause.** Each node's sets began at its upgrade, so one source had the oldest. The dead node counted as a possible second. By reading, a hole whose last header was written off held a release for ever too.

**The fix.** A node remembers who has said that it lacks a hole, and does not wait for that one. A header that is gone ends the wait.

**The test.** `TestADeadNodeThatHasSaidItLacksTheSetsIsNotAwaited`. The header's case has [its own page](bug-written-off-headers-held-every-release.md).

**The cost.** A node that restarts after the death has forgotten, and the release then takes a waiver.
