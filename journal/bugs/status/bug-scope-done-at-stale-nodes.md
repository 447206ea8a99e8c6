# `kestrel scope` reported a period that was not in force

**Found by** an independent check of replacements and revocations (M14).

**How it showed.** An operator reached two acceptors that were cut off. The command said that a scope lasts 365 days, while it lasted 36,500, and nothing was recorded.

**Cause.** A node answered from its own membership if that left nothing to do. [Waivers](bug-waiver-done-at-stale-nodes.md) had been mended alone.

**Fix.** No command is done until the log has recorded it.

**Cost.** A repeated `scope`, `upgrade` or `revoke` needs a quorum.

**Tests.** `TestACommandWithNothingToDoIsRecorded`.
