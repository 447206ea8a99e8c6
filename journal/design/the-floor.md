# No node speaks a protocol below 8

**The problem.** Ten known bugs needed a log at 6 or 7, or an earlier release's node beside a new one. Each was fixed from a later version, and stayed open for as long as a log could run below it.
The worst came with plain use (Y03). On a log that began under `0a5b7b2`, a stolen operator's key asked for a scope of 36,500 days and for another operator's revocation. It was revoked. One operator alone then got both.

| Option | Result |
|---|---|
| Have nodes refuse to second a doubtful ask below 8 | The old state has an ask's hospital, and not its key. A guess from the list of actions blocks honest asks too, and an operator can push that list out. Not built |
| Below 8, serve and append, and take no request but `upgrade` | All the old live code stays, and a revoked key's ask for the switch still counts |
| Refuse a data folder below 8 | A stopped cluster or an old backup would need the old program |
| **Lift the log to 8 in the leader's first block** | No request is ever decided by the old rules again, and the old live code goes |

**How.** Each block that a leader drafts names 8 at least. An era's first block cannot lift, since the recovery key has signed its changes, so an empty block follows it at once.
The lift ends every open ask, as the switch to 8 does. The commands that an old log would misapply refuse one, in case this program is pointed at an older running cluster.

**A wrong guess.** The plan was to refuse every hello below 8. But a node of `55d34d04` says 6 while its disk is empty, and always if it is gateway-only. That would have cut such nodes off during a roll.
So an earlier hello is refused only while the node's own log may be below 8 too. The price is that founders of the two releases cannot begin a log together.

**What stays.** The state's branches for 6 and 7, which replay old blocks, and those of a recovery, which may start from an old disk.
So does the one line that keeps replicas from shedding below 7: a test of the rota alone needs it.
`internal/history` has no such branch. Until the lift a node's own settings declare no gap, so a read there is only to be tried again.
If most acceptors of an older running cluster are upgraded by mistake, they lift the log, and the rest stay out until they are upgraded too. Nothing is lost.

**Bugs that this closes.**

- A whole run's records could vanish at 6, and an honest node could be named at 6.
- Beside a node of `0a5b7b2`: entries before a declared loss could go, a release could take the last sound copy, a dead newcomer could be said to have taken over, and a lifted shut-out could come back.
- Below 8: a revoked operator's asks counted, an ask could not be taken back, a removal could not be cancelled, and a dead newcomer might not lapse.

**Tests.** `TestNoAskOutlastsTheLiftOrTheSwitchTo8`, `TestNoCommandThatAnOldLogWouldMisapplyIsHandedIn`, `TestAnEarlierProgramIsRefusedOnlyWhileTheLogMayBeBelowTheFloor`, `TestNoLiarCanBuildOnAnUnsureRoundOfALogThatIsNotYetLifted`.
Stored clusters of all three releases start in `TestWhatTheReleaseStoredIsLiftedAndSwitchedUnderLoad`, `TestAReleasesClusterGoesOnWithItsClients` and `TestAReleasesArchiveBeginsAnEra`.
The tests of the guards that went have gone with them. The simulator's storms of an upgrade now go from 8 to 9.
