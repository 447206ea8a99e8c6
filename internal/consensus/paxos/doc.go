// Package paxos is Kestrel's consensus: signed Matchmaker MultiPaxos over a chain
// of blocks. docs/protocol.md describes the protocol, and docs/glossary.md its words.
//
// A [Core] is one node's whole part in it. It does no I/O, reads no clock and never
// looks into a payload. Its caller gives it messages ([Core.Step]) and the time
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
// # Reading order
//
// The frame:
//
//	core.go        the Core, and the calls that drive it
//	effects.go     what it asks of its caller, and what it expects of a disk
//	message.go     what nodes say to each other; wire.go has the encoding
//
// Safety:
//
//	acceptor.go    when to vote, promise and yield
//	matchmaker.go  when to book a round, and to end a generation
//	leader.go      making blocks and counting votes
//	campaign.go         opening a round: prevote.go is its first step, and phase1.go its last
//
// Changing the members:
//
//	changes.go     how a change gets into the membership
//	reconciler.go     how the leader makes the groups match the membership
//	witness.go     how acceptors check what the leader suggests
//	suspect.go     what happens when an operator's request is overdue
//	heal.go        replacing a dead member without an operator
//	custody.go     when a copy of the log may go
//	heed.go        who has a say, and what becomes of a released node
//
// Progress. The files on safety check every block that these hand them:
//
//	packs.go       when a block's packs are available; package mempool moves them
//	pace.go        how often blocks are made
//	heartbeat.go       heartbeats; view.go is what a node concludes from them
//	election.go    when to campaign for the lead
//	rounds.go      bounds on round numbers, bookings and charters
//	follow.go      fetching the blocks that a node lacks; serve.go answers
//
// The rest:
//
//	status.go      what a node tells its operators; review.go works it out
package paxos
