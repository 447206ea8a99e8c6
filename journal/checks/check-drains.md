# An independent check of sites and drains

The checker read the code, and then followed the runbook with real processes, on logs of one to three acceptors. It lost no entry.

## Found

| Find | How it showed | What was done |
|---|---|---|
| One machine that died in its turn made every unit in line stop at once. Its lease of 30 minutes and self-healing's 5 outlasted their wait of 25 | by reading the unit | The unit's lease is 10 minutes. `TestAMachineThatDiesInItsTurnIsReplacedBeforeTheUnitsInLineGiveUp` compares the times |
| A long line, a long lease, or a dead member with no spare still does so | likewise | **Open:** `TestKnownBugUnitsThatGetNoTurnStopTogether`, which also only compares the times. systemd forces a reboot after 30 minutes. To lift that would leave a machine half shut down, with no login, for as long as another hospital likes |
| `drain --for 30m` said "may be stopped" on an earlier lease with 4 s left. The next turn could then count on a node that was stopping | real processes | A lease with under 30 s left is given back, and the node waits again. `TestALeaseThatIsAboutToEndIsNoLeaveToStop` |
| A light node with an empty store and no feed stood in for its hospital's other node | a test | It stands in only while its store is usable. `TestALightNodeStandsInOnlyWhileItsFeedKeepsUp`, which also drains it. `/readyz` still passes: it passes reads on, and a lag of a second must not take every light node from its clients |
| Python clients stayed at a drained node | a test with faked lists | They prefer the hospital's other node from their next list of members, which is up to 10 s later. A drain does not wait for that |
| A drain that is in line does not give up when the quorum is lost, though the help said so | real processes: 90 s, until `--timeout` | The words were mended. If all in line gave up after 30 s, a short outage would become a reboot of them all |

## What was weighed again, and kept

- **A hospital's only node is granted a drain.** No wait can give it a second, and it must be patched. A refusal would make its unit stop with no turn, which puts the other hospitals' quorum at risk.
- **A node that is healed away with no drain is released.** No one has said that it will return, and as a spare its key would go on reading the log and its site would go on counting.

## Tried, and sound

| Case | Result |
|---|---|
| A single node; protocol 8 | the drain is refused at once, and the undrain passes |
| No quorum | it gives up after 30 s |
| A log with nodes of `55d34d04` | both commands give up after 30 s, with 75 and "no such call". So during that roll a stop takes 30 s longer |
| A client of `55d34d04`, with an acceptor drained and stopped | it appends. Its status says `NOT HEALTHY`, and advises a replacement |
| Revoking another acceptor of three during a lease | refused |
| Replacing another acceptor, or the drained one, while entries are discarded | done. The undrain of a released node exits with 2 |
| A lease is overstayed | a spare takes the seat, and the node returns as a spare |
| A restore with one lease held and one drain in line | both end, and a new one is granted |
| A light node's key asks to drain another node | refused |
| `systemd-analyze verify` | no complaint |

By reading: a key that has no seat competes only with its own hospital, so it holds up no other. A hospital with a seat can hold a turn for 4 hours, and then goes to the end of the line.
The rule of sites does keep a spare from a lost site's seat if that gives its own site a majority. The log goes on meanwhile, and revoking the lost site's nodes, spares too, lifts the rule.

## The marker in an empty mount point

Once, the store `main` was taken away from a new log, and the nodes gave the empty folder a new marker. That was repeated, with two stores, 4,000 entries and 1 MiB kept at the nodes. A link stood in for the mount.

| The empty folder is on | The nodes | With the store back |
|---|---|---|
| the store's own file system, as in the lab | take the store for wiped, since the other has every block. They mark it and fill it | they take its first marker again, and all entries are read |
| another file system, as after a real unmount | write nothing, and say "mount it" | all entries are read |

So it is the rule for a wiped store, and no entry was lost. A bind mount within one file system looks like the first row.

## Not tried

The units under a running systemd. Wrong clocks, beyond reading the code and the simulator's tests. Sites with real processes. Groups of five or seven. The `patching` scenario.
An unmount with `--copies 1`, or before the log has recorded its first marker.
