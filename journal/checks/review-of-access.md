# An independent review of access

**Problem.** The client port, the peer port, forwarding, the console and enrolment had been read only by those who wrote
them. The review read them against SECURITY.md and the threat model, as a stranger, a client, a revoked key, a released
key and another hospital's node. Every finding came from reading. Each in the table was then shown by a test that failed
before its fix. The tests are in `internal/server/abuse_test.go` unless the row names another package. They run real
servers and cores on loopback, in front of a stand-in for the rest of the cluster.

## Found and fixed

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | **A revoked operator could replace a member**, or cancel a replacement, at a node that had yet to hear of the revocation. The key was checked before the node caught up, and not after. | Checked again by the fresh roster. | `ARevokedOperatorChangesNothing…` |
| 2 | **Replicas and gateway-only nodes passed appends, with their payloads, to a revoked acceptor**, which keeps its parts until it is replaced. | It is no contact, and a node that knows it to be barred sends it nothing, even on an open stream. | `NothingIsPassedOnToABarredAcceptor`; `relay`: `ARevokedAcceptorIsNoContact` |
| 3 | **A released key was sent every new batch** once it claimed to lead, in one pulse. | It is no receiver. | `paxos`: `AReleasedKeyThatClaimsToLead…` |
| 4 | **One hospital could stall all others at a replica or gateway.** Six streams that were pushed back used up the window of the one connection to the acceptor. | A connection for each hospital. | `AGuestsStalledStreams…` |
| 5 | **One hospital could shut out another's writers** by using its node, whose calls all counted against the node's hospital at the acceptor. | They count by node and hospital. | `AGuestCannotUseUp…` |
| 6 | A starting node handled one frame on each lane from a revoked key: it came before the disk was read, and waited. | Checked again after the wait. | `node`: `ARevokedKeysFrame…` |
| 7 | Two revoked keys could hold all their hospital's connections, and so keep its new keys out. | Revoked keys share one allowance of their own. | `RevokedKeysTakeNothing…` |
| 8 | A gateway-only node gave a revoked key its status, and a revoked operator its profiles. | The acceptor's refusal stands, and is asked for before a profile. | `AGatewayOnlyNodeRefusesARevokedKey` |
| 9 | Two slow readers of `Evidence` kept it from every auditor. | Two a hospital, eight in all. | `OneHospitalCannotKeepEvidence…` |
| 10 | One key could queue 512 reports ahead of word of a real fork. | One at a time. | `AKeyHasOneReportJudgedAtATime` |
| 11 | A refused request had no deadline, and counted against no limit. | It has the usual deadline. | `ARefusedRequestThatNeverEnds…` |
| 12 | A message of empty entries took twelve times its size: by arithmetic, 1.5 GiB for one key's streams. | Fields are counted before decoding. | `AMessageOfEmptyEntries…` |
| 13 | A revoked node could send 128 MiB on each lane before it was hung up on. | Refused at the handshake. | `peer`: `ABarredNodeIsHungUpOn…` |

For 5, counting a call against the hospital that the node names was simpler, but would let any node use up any hospital's
limits. The first test of 4 passed with no fix: its call had an empty body, which needs no window.

## Found, and not fixed then

These were reasoned about and not run. [node-keys.md](../design/node-keys.md) says how the first three, the sixth and the seventh were
later closed or narrowed. SECURITY.md states what remains.

- **A node's key can write as any hospital**, and so use up its writers' sequence numbers or expire their sessions. An
  acceptor takes a node's word for the origin, in a batch or in a call that is passed on. That is what lets a client fail
  over to another hospital's node. Every hospital with a node has such a key, and no proof results. Closing it takes
  writers' signatures that acceptors check. Invented origins also grow every node's session table without bound.
- **A node's key can replace members**, even before it is admitted, and put any operator's name on the record of it. Only
  revocations are signed. Signing replacements would not be enough while any node can lead, and a leader replaces the dead unasked.
- **Release is not revocation.** A released key can still take the lead, and so give itself parts. It can also get status,
  metrics and evidence.
- **Clients learn of a revoked node only from unsigned lists of members**, and a client or a replica takes any node's
  certificate at an address. So a stolen node key that answers at a known address can be sent payloads until its certificate expires.
- A gateway-only node has no roster. It gives a revoked key its metrics and health, counts that key's connections against
  its hospital, and keeps a stream that is open to an acceptor that has since been revoked.
- One operator can revoke all the others. Only the root key can then enrol another.
- Limits are counts, not rates or bytes. One key's 512 connections may each hold 16 MiB unread, for a minute at a time, and its
  `Receipt` calls, and reads through a gateway-only node, do not count as pages. So one enrolled client can still cost a
  node gigabytes, or its processors, and can fill the log. Four hospitals together can fill a replica's share of its acceptor.
- A certificate has whichever hosts its request named. Whoever enrols a node must look at them, for curl trusts them.
- A key file that others can read is used without a warning.

## Attacked, and held

Both ports need a certificate under the root, and the peer port a node's. No path or header gave one right as another: a
call that is not listed is for operators, and one that is passed on is never an operator's. A client cannot choose its
origin. Plain metrics and the console bind only to loopback, and the console's page sets no HTML from data. Keys, data,
folder archives and receipts are written for their owner alone. No payload was found in a log, a metric, an error,
evidence or the console, by reading the code that makes them; logs of a running cluster were not searched.

## A second review

Someone who wrote none of it read what [node-keys.md](../design/node-keys.md) describes, and with it compressed batches, shortened paths, the
`behind` hint, early elections and the relay. Each row was shown by a test that failed before its fix. Any node's key will do for all but 2.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | **One byte that was not UTF-8, in a card's site or address, failed `Members` and `Status` at every node.** No Go client could start, not even to revoke the node, and a revoked member's card stays. | The roster admits only plain cards. | `server`: `NoNodesOwnWords…` |
| 2 | **An operator could make itself, and every other key, irrevocable** by revoking 65,536 made-up keys. A recovery could then revoke no liar. | 4,096 for each hospital. | `state`: `AnOperatorCannotUseUp…` |
| 3 | **A cluster that needed a vouch could be kept down**: told that they were released, its nodes gave no status, and so no round to vouch for. | A candidate that a majority has answered does not believe it. | `sim`: `AKeyWithNoSeatCannotKeep…` |
| 4 | Replicas and gateway-only nodes hear no leader, so they believed that at any time, and sent their clients away. | They do not. | `paxos`: `AReplicaTakesNoUnseatedWord…` |
| 5 | The byte of 1, in a pulse's problems, failed `Status` at whichever node it was sent to. | It is left out. | as 1 |
| 6 | A 32 MiB pulse of empty problems decoded to 600 MB, which the core would keep. One walk through a 32 MiB batch of empty runs took 100 ms. | Both are refused as they are decoded. | `paxos`: `ABatchOrAPulseCannotBePadded…` |
| 7 | A released key could have blocks committed by changing its card. | The card stays as it is. | `sim`: `AReleasedKeyCannotAdd…` |

The figures are from one run on a shared 32-core virtual machine. There a 32 MiB block of empty entries still allocated 1.1 GB in all
before it was refused, and a frame may be four times as large. That is not fixed. Nor are these, which were reasoned about and not run:
a gateway that sends acceptors different batches, a node that lies to an operator's client, and warrants by expired certificates.
SECURITY.md states them.

Reading found no way to replay a warrant or a delegation, to pass on an operator's call, to have a pack stored that differs from its
block, or to have a shortened path believed. Nor did it find old rosters that stop an honest cluster: whoever refuses a true candidate
is behind it, and fetches from it.
