# A dead newcomer with no leaver of its own did not lapse

**Found by** an independent check of protocol 8 (BM03, BM04).

**How it showed.** With n4 down, after `add n4` and `remove n1`, or after `replace n1=n4` and `replace n2=n1`, another operator's sound replacement still waited after 100 s.

**Cause.** A lapse only took such a newcomer's roles away, and was refused because too few would be left.

**Fix.** From protocol 8 those roles then go to a seated member that is leaving with no newcomer of its own. Its command fails, and says that it was undone.

**What is left.** A log has the bug until it is switched. There, replace the dead newcomer by the leaver.

**Tests.** `TestFromVersion8ALapseKeepsWhoeverCountedOnItsNewcomer`, `TestFromVersion8ALapseNeverTurnsAReplacementIntoARemoval`.
