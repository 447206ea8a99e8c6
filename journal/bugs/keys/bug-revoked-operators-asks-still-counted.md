# What a revoked operator had asked for still counted

**Found by** an independent check of replacements and revocations (M15).

**How it showed.** A stolen key asked for a scope of 36,500 days, and for another operator's revocation. Two hospitals revoked it. One operator alone then set that scope, and deposed the only other. Waivers and asks for a switch had the same fault.

**Cause.** The state recorded only an ask's hospital.

**Fix.** From protocol 8 each operator has its own ask, which ends when its key is deposed, or at a recovery. What was seconded stays in force, and so does a revocation of the hospital's own key.
One ask for each hospital, with the last asker's key, was rejected: a thief could repeat an honest colleague's ask, and take it along when deposed.
Deleting the thief's revocations was rejected too, since a lone one may be in force, and nodes compare their count.

**Cost.** A protocol version, and 41 more bytes for each revocation. Asks that are open at the switch must be made again.

**What is left.** A log has the bug until it is switched, and so has the ask for that switch.

**Tests.** `TestADeposedOperatorsAskSecondsNothing`, `TestAnAskOutlastsADeposedColleaguesCopy`, `TestWhatIsInForceOutlastsItsOperatorAndTheSwitch`.
