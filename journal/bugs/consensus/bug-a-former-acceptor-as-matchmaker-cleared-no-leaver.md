# A former acceptor, as a matchmaker, cleared no leaver

**Who found it.** An independent check of membership (M17).

**How it showed.** With no archive, and the matchmakers a group apart, two released acceptors were made matchmakers. No leaver was ever released again.

**Cause.** With no archive `node.holding` counted outlines as synced only as far as the bodies were whole. A former acceptor has old bodies and fetches no new ones, so it never seemed to have synced the leaver's removal.

**Fix.** A node that is only a matchmaker counts its outlines.

**Cost.** None.

**Tests.** `TestAFormerAcceptorClearsLeaversAsAMatchmaker`.
