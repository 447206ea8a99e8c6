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

## In detail, at protocol version 9

### The switch and the floor

The log has a *protocol version*, which covers messages, control records and the replicated state. A new log's first block names the latest version that its founders have, which is now 9. The version rises by one at a *switch*.
This program replays blocks of every version from 6, and speaks 8 and 9. It acts by the log's version. So until the switch a new program sends and writes only what the old one reads.

- Each node signs its latest version in its node info, and the leader puts that in the log whenever it changes.
- The switch is an admin request. It is refused unless every seated member's node info has the version.
- It takes operators of two hospitals, or of the one that has every acceptor. Asking for the present version takes a request back.
- A block's control records begin with the version after its changes, and every node checks that. A program cannot open a block of a later version.
  So it never votes for the switch, and a certificate shows that a majority of the seats run the new program.
- A program refuses a data folder, or a recovery, that has such a block. Only its own disk or a certificate makes it do so.
- The hello of each connection gives the log's version. A node hangs up on a later one than it has, and logs why. It goes on running, since the peer may be lying.

**The floor.** A log below 8 is *lifted* to 8, and no further, by the leader's first block, or by the second of an era. That block holds no change, and ends every open ask.
Earlier programs refuse it, so only a majority of this program's nodes can certify it. This program's hello says 8 at least.
While a node's own log may be below 8, it hangs up on an earlier hello, and logs the step. So one such node in an older running cluster changes nothing.
After that it takes an earlier hello, which a node of `55d34d04` sends while it is empty or keeps no log.
