# A leader with no `replace_after` kept every spare from taking over

**Found by** an independent check of the members (M05).

**How it showed.** A member died. Most acceptors had the setting, the leader had `0s`, and nothing happened.

**Cause.** `heal` returned at once on the leader's own setting, though only witnesses decide.

**Fix.** The leader always asks. It is still no witness itself.

**Cost.** Where self-healing is off, the leader sends petitions that no one signs, for as long as a member is dead.

**Test.** `TestADeadMemberIsReplacedThoughTheLeaderWouldNotAgreeToIt`.
