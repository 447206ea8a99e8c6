# Replacements lost the outline of a block that was declared lost

**Found by** an independent check of [the fix for declared losses](bug-declared-loss-wrote-off-sound-entries.md) (I05).

**How it showed.** With no archive, a recovery declared lost a block whose bodies had rotted. Its outline still showed that it had no entry of other patients, so their reads and lookups were complete.
Once every acceptor had been replaced, a read of any patient stopped at that block. After a second recovery, which rebuilds the index, every lookup was incomplete too.
The check saw the read told to try again. Its script is lost, and a new one on six nodes saw the read told that entries are discarded.

**Cause.** A newcomer copied only whole blocks below `KeepFrom`, and passed over those that are written off.

**Fix.** An acceptor asks its peers for those outlines, and witnesses no release until it has them or has asked in vain. A search does not count if the silent acceptors and leavers would make a majority.
It goes on asking every 10 s, since the log does not record whether an outline has survived.

**Not chosen.** To wait for every leaver's answer. On a log whose outline is really lost, each replacement of a dead node would then need a waiver.

**Cost.** One request to each peer every 10 s, for each run whose outlines nobody has. Outlines below a missing one in the same run are not copied: no lookup could be complete there.

**Tests.** `TestTheOutlineOfADeclaredLossOutlivesTheNodeThatHadIt`, `TestAnAcceptorWaitsForALostBlocksOutlineWhileMostOthersAreSilent`, `TestAnAcceptorDoesWithoutALostBlocksOutlineAndGoesOnAsking`.
