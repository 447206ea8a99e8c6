// Package paxos is Kestrel's consensus: signed Matchmaker MultiPaxos over a chain
// of blocks. docs/design/protocol.md describes the protocol, and docs/reference/glossary.md its words.
//
// A [Core] is one node's whole part in it. It does no I/O, reads no clock and gives
// payloads no meaning. Its caller gives it messages ([Core.Step]) and the time
// ([Core.Tick]), and carries out the [Effects] that come back: what to write, what
// to send now, and what to send once the writes are synced. The server and the
// simulator run the same code.
//
// # The protocol in brief
//
// The log grows in rounds. A round has one leader and one group of acceptors. The
// leader proposes blocks, and votes from a majority of the acceptors are a
// certificate, which commits a block and all before it.
//
// To change the leader or the acceptors, a node campaigns for a higher round. It books
// the round with the matchmakers, who answer with the earlier rounds that they have
// booked. It settles each of those, by a yield from that round's leader or by
// promises from its acceptors, and builds on the highest block that their answers
// name. The signed answers make up the round's charter, which anyone can check.
//
// Groups are made of seats, not nodes. A seat is one run of one node's process, so
// a node that restarts has no vote until a new round seats it again.
//
// # Invariants
//
//  1. A committed block is never abandoned. The chain takes only blocks that descend
//     from the committed one, and whose charter package ledger has found valid (package chain).
//     A snapshot install does not see the blocks between, so in a log that liars have forked it may
//     land on another branch.
//  2. A node never contradicts itself. Only package safety signs statements, and it
//     refuses any that would. The chain tells it of every block that is written.
//  3. A vote, promise, match or stop is signed only after the disk bears it out.
//     Until then it is a [Pledge], which has no signature to leak.
//  4. A leader releases a leaver, or lets entries go, only when a majority of the
//     acceptors have signed that they can do without them. Every node checks this (witness.go).
//
// None of these depends on a timer.
//
// # The parts
//
// The [Core] only routes (core.go). effects.go is what it asks of its caller, and message.go what
// nodes say to each other. Each part is a type, which names the parts that it uses.
//
// To check safety, read packages safety and chain, and ledger's rules for a charter. Nothing here can
// make a node contradict itself or commit without a certificate. These parts choose what is asked of the signer:
//
//	acceptor    acceptor.go, availability.go   when to vote, promise and yield
//	matchmaker  matchmaker.go                  when to book a round, and to end a generation
//	witness     witness.go                     when to agree that a copy of the log may go
//
// The rest have no signer. The leader has its blocks signed by way of the chain.
//
//	view        view.go, heartbeat.go,         the failure detector: who is alive, leads or campaigns,
//	            election.go, heed.go,          who has a say, and who is keeping an operator waiting
//	            suspect.go, stretch.go,
//	            stranded.go
//	rounds      rounds.go                      the highest round, and which numbers are believed
//	follower    follower.go, catchup.go,       taking blocks, votes and certificates, and fetching what is missing
//	            votes.go
//	supplier    supplier.go                    answering other nodes' fetches
//	candidate   campaign.go, prevote.go,       opening a round, for an election or a reconfiguration
//	            answers.go, phase1.go
//	leader      leader.go, queue.go,           making blocks, and counting and timing their votes
//	            lateness.go
//	reconciler  reconciler.go, petition.go,    making the groups match the membership; self-healing,
//	            heal.go, release.go            releases and trims
//	requests    requests.go                    seeing that operators' requests are decided
//	reviewer    review.go, status.go           what a node tells its operators
//	            links.go
//
// nodeinfo.go keeps the node's own addresses in the log.
// packs.go joins the core to package mempool, which puts payloads on a majority before a block lists them.
//
// # Sources
//
// Rounds, matchmakers, their garbage collection and their own reconfiguration are from Whittaker et al.,
// "Matchmaker Paxos: A Reconfigurable Consensus Protocol" (JSys 2021). Kestrel departs from it in three ways. The log
// is a chain, so Phase 1 finds one highest block and not a value for each slot. The log itself chooses the next
// matchmakers. And the Phase 1 bypass is a signed yield, which works between two leaders as well.
//
// Signed blocks, commit certificates and a proof of each leader's election are from Tang et al., "CFT-Forensics:
// High-Performance Byzantine Accountability for Crash Fault Tolerant Protocols" (AFT 2024). It has fixed members
// and disks that never go back. Kestrel adds charters, which carry that proof across reconfigurations, and seats.
package paxos
