# An independent review of safety and blame

**Problem.** The argument in docs/design/threat-model.md, and the code under it, had been read only by those who wrote them. The
review read `ledger`, `audit`, `internal/{state,paxos,node}`, the store's recovery and, last and less closely, the fork
alarm, revocation and recovery. Every finding below came from reading. Each in the table was then shown by a test that
failed before its fix. Those tests are in `internal/consensus/paxos/hostile_test.go` unless the row names another place.

## Found and fixed

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | **An honest node could be convicted.** A corrupt leader certifies two branches of one round, each with its own next matchmakers. A matchmaker stops on one, is sent a snapshot of the other, and stops again: a firm double succession. | It remembers the successor that it named. | `ASkipToAnotherBranchBringsNoSecondStop` |
| 2 | **An honest node could be named for lost state**, with no old disk. A commit from an earlier round discarded the block that was a vote's only record, and after a restart the node denied the vote. | The tip is written down before such a commit. | `AVoteIsRememberedWhenAnEarlierRoundTakesItsHeight` |
| 3 | **A liar could keep the proof out of readers' evidence.** A charter padded past 16 MiB was valid, was saved, and was passed over when the bundle was read. | Rule C7, in both verifiers. | `audit`: `EveryValidCharterFitsInABundle` |
| 4 | **Any enrolled node could revoke any key for good**, every operator's among them. The request was unsigned. | The operator signs it, and acceptors check. | `EveryActionNeedsAnOperatorsWarrant` |
| 5 | **Any enrolled node could exhaust another's memory** by naming one batch many times in a proposal. Two messages of 100 KB cost 214 MB, and the cost grows as their product. | A batch may be named once. | `AProposalCannotMultiplyABatch` |
| 6 | **One block could end the log**, by naming as the next matchmakers seats that never existed. With no fork there is no recovery. | The change carries their Ready statements. | `MatchmakersThatAreNotReadyGetNoVote` |
| 7 | **One block could end archiving and backfill**, by trimming heights yet to come. | Refused. | `ATrimOfBlocksToComeGetsNoVote` |
| 8 | **Crashes alone, long enough, would end the log.** Without a quorum each candidate leaves a booking, two a minute as simulated over 20 minutes. By arithmetic the lists pass the 4 MiB of a frame in about three days, and only an election shortens them. | A candidate is given a sixteenth of the outage so far. A week leaves under 200 bookings, not 18,904. A cap on lists was ruled out before (lists-in-proofs.md). | `AWeekWithoutAQuorumLeavesFewBookings` |
| 9 | **With no fault at all**, a node 1,025 to 2,048 small blocks behind refused the span that it was sent, until the log moved on. | The bound is for uncertified blocks only. | `ALongSpanOfSmallBlocksIsTaken` |
| 10 | Anyone could mint valid variants of a charter, which nodes kept for ever. | Only those that a signed header names are kept. | `OnlyChartersThatTheirLeadersNamedAreKept`; `audit`: `AnExhibitAddsOnly…` |
| 11 | Blocks with no entries escaped the bound on pending blocks, which also ignored their size. | Only a round's first is exempt. | `UncertifiedBlocksAreBounded` |
| 12 | Any node could send another gateway's barrier ahead of time, so that an honest gateway would call a stale read fresh. | Refused. A corrupt leader still can. | `AGatewayCannotSendAnothersBarrier` |
| 13 | `kestrel verify` read a raw 0xFF or `\ud800` as U+FFFD. Writing the second verifier had shown this. | Rejected. | vectors `proofs/json-*` |

The simulator's corrupt nodes met 1 and 2 at the same time, and the same fixes were chosen.

## Found and not fixed

These were reasoned about and not run. None makes a fork that cannot be attributed, or names an honest node. The threat model
now states them.

- **The roster is on the leader's word**, and any enrolled node can become leader or ask for a replacement. A corrupt one
  can release or trim before the copies exist, so entries can be lost with no proof. Closing that takes signed holdings.
- **A corrupt node can still stop the log for good**, by booking rounds until the lists are too long, or by committing more
  than a frame can carry. As a matchmaker it can list a group that does not exist, which stalls bids until it is switched off.
- It can claim to lead a round of a far generation, and its hearers then send it their requests until they restart.
- It can grow honest nodes slowly: by a charter for each round that it opens or signs twice, and by an address for each leader that it invents.
- The root key does not sign the roster changes that go with a recovery, so the leader of an era's first round could revoke keys
  with no warrant. The consortium has just chosen that node.
- A corrupt source can move a node to another branch of the same round by a snapshot. That is found afterwards, not prevented.

## The documents claimed too much

"No honest node is named" needed one more condition. A last write that was synced and then rots looks torn, and so is an old
disk that no one rolled back.

## Keys of small order

They do not matter to the verifiers. Anyone can sign for such a key, so its holder could disown a proof, but a node's key
comes from a seed and is never one, and enrolment refuses them. A verifier must not: refusing one in a proof but not in a
charter would make a fork that cannot be attributed, and refusing it in both would add curve arithmetic to every verifier, to
guard against a root key that is trusted anyway.

## Attacked, and held

No crash-only fork, lost commit or stale fresh read was found, through old disks, torn writes, skips, release or trim. The
case analysis of "every fork is attributed" holds, with the count of common members behind lost state, and the auditor
searches for each case. No way was found to make replicated state diverge between nodes on one branch.
