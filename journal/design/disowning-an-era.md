# Disowning an era, and a drill that signs nothing

**The problem.** The only way to rehearse a restore was to do one, on copies, with the real recovery key. In a trial one node of such a
drill was started within reach of the real log. Every acceptor halted within 5 s, as a node must when the recovery key gives up its blocks.
`recover` then refused the sound disks, and `--back-to` gave up every order since the copy. The console advised starting acceptors that were up.

## Undoing the era

| Option | Verdict |
|---|---|
| Nodes ignore an era while they have a quorum | No. After a fork, the abandoned branch has a quorum too |
| A new signed statement, "era 1 is void" | No. Every verifier would need it, receipts have no room for it, and a halted node would have to sign again with seats that had met a later era |
| **A later era whose base is the end of the true branch** | Chosen. It is an ordinary recovery, so no format changes |

A recovery is *disowned* if it overrides the base of a later one that is in force. `Lineage.Recoveries` leaves those out, and so every
reader that asks what was given up gets the right answer with no change: the archive's, the scopes', the clients' and the auditor's.
The disowned era's blocks need no rule. Their rounds are above the new base's, so the new era overrides them.

The new era does not say that the log forked. That mark would send every consumer back to position 0, and the true branch lost nothing.
An alarm in a kept folder is passed over only if it holds a verified commit of a disowned era.

The signer must read the true branch before the new era exists, even from an archive that the drill wrote to. `Lineage.Disown` gives it that view.

A drill's era may have the same number as the log's own. So a folder that has followed a disowned era is refused under `--keep`.
Its entries are saved through `--disowned-in`, by reading the era as a recovery that kept it would.

**What was wrong at first.**

- A client that had met the drill's era took the drill's nodes for the acceptors. The halted nodes' word then counted for nothing, which was the cause of the console's advice.
- A client that started during the halt, and waited, kept its note of a loss after the era was disowned. A consumer would have delivered the last orders again.
- A follower of the disowned era was told that the log had kept its entries up to the new base. They part where the disowned era began. That was so in Go and Python.

**What is left.** A client of `55d34d04` that meets both eras in one run refuses the blocks between their bases. It works after a restart, which a recovery asks for anyway.

## The drill

| Option | Verdict |
|---|---|
| A cluster under a new log id, with throwaway keys | No. Every signature names the log, so it would have to sign the history again, and would verify none of the real one |
| A real era with a flag | No. Older verifiers would accept its receipts |
| **The restore's own code, up to the signature** | Chosen. With no key it can sign nothing |

It drafts the recovery, writes a node's folder with no hard state, and opens that again. A restore reads old blocks for at most a minute, so the drill then reads them all.
It does not time an election, or the rebuilding of the index.

A running log uploads its last segments in any order. So a drill that finds a gap at the end looks again after 3 s, and counts only what was committed at its first look.

**Tests.** `TestDisowningADrillsEraKeepsEveryAcknowledgedOrder`, `TestAnEraThatWroteToTheLogsOwnArchiveCanBeDisowned`, `TestADisownedEraGivesUpNothingAndIsGivenUp`, and those that begin `TestADrill`.
