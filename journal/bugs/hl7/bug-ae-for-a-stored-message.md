# A resend got `AE` after an upgrade, though it was in the log

**Found by** an earlier check of the bridge's rules, and shown on real processes (K32).

**How it showed.** Three messages that an earlier release had stored were refused, and so was a fourth once `--allow-training` was taken off.

**Cause.** `check` refused by the bridge's own rules before anything looked for a first copy.

**Fix.** `answerUnfit` first looks under each identifier of PID-3, up to 32. It answers `AA` for a first copy, and `AR` if the log cannot say. Only what every release refuses gets `AE` at once. Two things remain: a batch with a wrong envelope is refused whole, unread, and a copy in a paused bridge with laxer flags can still land.

**Cost.** A lookup for each identifier of an unfit message. With no quorum such a message gets `AR`, and its `AE` later.

**Test.** `TestAStoredMessageIsNotRefusedByAStricterBridge`.
