# The design journal

Each page gives a problem, the options, what was measured and what only reasoned about, and the wrong guesses.
A page tells of the time when it was written. For how things are now, start with [the architecture](../docs/architecture.md).
The pages assume that, and use the words of [the glossary](../docs/glossary.md), or [older names](#old-names) for them.

## Consensus

- [one-pure-core.md](one-pure-core.md): why catching up and membership are in the core, and why it signs only after the sync.
- [any-majority.md](any-majority.md): each pack goes to any majority of the acceptors; both designs, measured. It replaces the next four pages.
- [data-path.md](data-path.md): payloads go straight to the acceptors, and are ordered once a majority has them.
- [slowest-appends.md](slowest-appends.md): where the slowest appends spent their time, on one machine and across sites.
- [busy-links.md](busy-links.md): writers follow the newcomer, detours round a busy link, a second connection, and racing a slow gateway.
- [nearly-idle.md](nearly-idle.md): two hops fewer for a quiet log, and what did and did not save CPU.
- [roster-and-bids.md](roster-and-bids.md): a replacement is a wish in the log, which any leader works towards.
- [witnesses-and-requests.md](witnesses-and-requests.md): no change on the leader's word, a liar that cannot stay, and the stale booking.
- [second-format.md](second-format.md): signed packs, skips, what a review of the draft found, and a million writers.
- [one-signer.md](one-signer.md): a package that alone signs, bounds on rounds and charters, a simulated liar that says anything, and the core in parts.
- [sessions.md](sessions.md): exactly once, with a bounded table that keeps no positions.

## Clients and the network

- [signing-blocks.md](signing-blocks.md): a signature for each block, and how many blocks a second.
- [compression.md](compression.md): where entries are compressed, and with what.
- [maker.md](maker.md): who signs a pack, which acceptor it goes to, and when it goes again. It replaces the next two pages.
- [gateway.md](gateway.md): a gateway learns outcomes only from the log; when it resends, and what it costs.
- [client-changing-nodes.md](client-changing-nodes.md): when a client leaves its gateway, without causing a storm.
- [fair-shares.md](fair-shares.md): what the cheapest message costs, rates for each key, and shutting a key out.
- [hl7-resends.md](hl7-resends.md): how a bridge with no state applies an HL7 resend once.
- [peer-transport.md](peer-transport.md): a connection for each lane and direction, and noticing dead ones.
- [relay.md](relay.md): three earlier relays, which carried payloads too; slow parents; catching up. The next page replaces them.
- [gathering.md](gathering.md): cells of replicas, judging a source against the others, and measuring the spare link.
- [upstream.md](upstream.md): replicas are dealt out among the acceptors, from when their appends went by that way.
- [replica-memory.md](replica-memory.md): what kept an idle replica large, and when it shrinks.

## Storage

- [index.md](index.md): finding a key's entries, and letting a mark from days ago pass; what it costs at the peak.
- [storage-layout.md](storage-layout.md): one journal, tables by height, direct writes, and telling rot from a torn tail.
- [pack-store.md](pack-store.md): finding a body among 260 million with no index in memory, and keeping history out of a vote's way.
- [readers.md](readers.md): short reads, when a reader leaves its node, and what an acceptor's readers may have.
- [history-and-archive.md](history-and-archive.md): how fast to backfill, whom to ask, and who uploads.
- [archive.md](archive.md): two hospitals answer for each piece, with no coordinator, and nodes look again before they drop it.

## Blame

- [auditor.md](auditor.md): auditing a million blocks while checking few signatures.
- [lists-in-proofs.md](lists-in-proofs.md): keeping a proof small when a liar pads its list.
- [finding-forks.md](finding-forks.md): comparing heads, why a fork halts the log, and why recovery is offline.
- [believing-no-node.md](believing-no-node.md): what a client keeps, skip links, nonces, whose word it takes on the members, and an alarm that cannot be jammed.
- [recovery.md](recovery.md): the rules that keep a recovery from being used twice.
- [last-resort.md](last-resort.md): a new era from one disk or the archive, and what to do about packs that survive nowhere.
- [anchors.md](anchors.md): why an anchor is only a signature, and what 40,000 charters now cost.

## Operating

- [enrolment.md](enrolment.md): keys, certificates and rights, and clusters on one machine.
- [node-keys.md](node-keys.md): what a node's key, or one operator's, may do through honest nodes.
- [operating.md](operating.md): limits, late requests, released keys and the console.

## Testing and review

- [load-figures.md](load-figures.md): measuring waits and checking every answer without becoming the bottleneck.
- [honest-benchmark.md](honest-benchmark.md): capped links, replicas and an archive in the benchmark, and the collapse that they showed.
- [archive.md](archive.md): two hospitals answer for each piece, with no coordinator, and nodes look again before they drop it.
- [rehearsal.md](rehearsal.md): sixty hospitals in seven sites, with replacements and faults, and what it changed.
- [what-our-checks-missed.md](what-our-checks-missed.md): why independent checks found over twenty faults that ours had not.
- [fault-machine.md](fault-machine.md): cutting links and losing power without privileges.
- [checking-from-outside.md](checking-from-outside.md): a checker written from the documents alone, and its runs.
- [bugs-found-by-chaos.md](bugs-found-by-chaos.md): each bug that fault runs found, and why other tests missed it.
- [python.md](python.md): whether the formats can be implemented from their document, what it left unsaid, and the Python client.
- [planted-bugs.md](planted-bugs.md): showing that the checker can fail.
- [steady-tests.md](steady-tests.md): why tests failed by luck, and two bugs behind that.
- [changed-tests.md](changed-tests.md): an independent check of the fault tests that were changed, and which had become weaker.
- [liars.md](liars.md): corrupt nodes with two faces, and two ways that they could frame an honest one.
- [review-of-safety-and-blame.md](review-of-safety-and-blame.md): what an independent review of the protocol found, fixed and left.
- [review-of-access.md](review-of-access.md): the same for rights, revocation and limits.
- [a-strangers-reading.md](a-strangers-reading.md): what stopped an independent reader of the documents and the code.

## Old names

Older pages keep the words of their time. The code and the other documents now use the usual words of the field.

| Then | Now |
|---|---|
| audience | learners |
| batch | pack |
| beacon | head gossip |
| bid | campaign |
| canvass | pre-vote |
| card | node info |
| conduit | upstream |
| deed | command (a *deed* is now what witnesses sign) |
| detour | gone: a home copies a pack to any majority |
| door | connection limiter |
| gateway | maker and home |
| glance | probe |
| guide | primary parent |
| handover | leadership transfer |
| life | incarnation |
| lobby | pending handshakes (package `handshake`) |
| memory (the core's) | hard state |
| owed | prior (configuration) |
| parcel | response |
| part (a member's) | role |
| patience | timeout, or backoff |
| pool | mempool |
| pulse | heartbeat |
| race, rival (in the client) | hedge |
| roster | membership |
| settle (`settle.go`) | Phase 1 (`phase1.go`) |
| skip | install a snapshot (a *skip* is now an entry that takes no position) |
| spread | dissemination |
| steward | reconciler |
| throttle | congestion window |
| volume | archive object |
| warrant | admin request |
| watch | fork detector (package `forkdetector`) |
