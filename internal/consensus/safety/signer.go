// Package safety signs a node's statements: proposals, votes, promises, yields, matches
// and stops. No other package of a node does. (Compare SafetyRules in DiemBFT.)
//
// A [Signer] holds the node's key and hard state. It checks each statement against what the
// node has signed before, and returns an error for any that could be half of an offence
// (ledger.Contradiction). It has no clock and no belief about other nodes. So a bug in the
// rest of the node, or a lie that fools it, may stall the node but cannot get it convicted.
//
//	rule                                                             offence ruled out
//	1. A leader proposes one chain in each round, and rounds rise.   double proposal
//	2. It proposes in no round below one that it has yielded to.     broken yield
//	3. Votes rise, and within a round each descends from the last.   double vote
//	4. No vote is in a round below the promise, and a promise names
//	   a tip that is as high as every vote, even after a crash.      hidden vote
//	5. Bookings rise, and a list has every one from the floor up.    hidden round
//	6. A generation that has stopped takes no booking, and has one
//	   successor.                                                    hidden round, double succession
//	7. Only the present seat proposes, votes or yields. An earlier
//	   seat speaks only if the disk records it, and as recalled.
//
// Rules 1 to 4 are Paxos, and the rest follow Whittaker et al., "Matchmaker Paxos: A
// Reconfigurable Consensus Protocol" (2021). The offences follow Tang et al., "CFT-Forensics:
// High-Performance Byzantine Accountability for Crash Fault Tolerant Protocols" (2024).
//
// The caller has two duties. It queues the write of a block before it calls [Signer.Hold].
// And it signs a [Pledge] only once every write that was queued before the pledge is synced.
package safety

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"example.com/kestrel/ledger"
)

// The reasons for a refusal. Most are no one's fault: a request has come late.
var (
	ErrNoSeat   = errors.New("the seat is not this node's")
	ErrStale    = errors.New("this node has gone on to a later round or block")
	ErrConflict = errors.New("this node has signed something else in its place")
)

// A Signer is one incarnation's right to sign. It is not safe for concurrent use.
type Signer struct {
	log  ledger.Hash
	key  ed25519.PrivateKey
	seat ledger.Seat

	hard     hardState
	write    func(hardState []byte)
	savedTip ledger.Proposal // the tip in the last write

	// What the present seat has signed. It needs no disk, because a seat ends with its process.
	yielded  ledger.Round
	proposed ledger.Proposal
	voted    ledger.Tip
	votedFor ledger.Proposal // that block's
	line     ledger.Tip      // the highest block known to be the last vote's, or to descend from it
}

// A Pledge is a statement that is not yet true, and so not yet signed. A crash
// before the sync leaves nothing that the disk could contradict.
type Pledge struct {
	statement ledger.Statement
	signer    *Signer
}

// Sign reads only what never changes, so it may run on any goroutine.
func (p Pledge) Sign() ledger.Statement { return p.statement.Sign(p.signer.log, p.signer.key) }

// pledge marks a statement of an earlier seat as recalled by this incarnation, because the disk may be an old one.
func (s *Signer) pledge(by ledger.Seat, statement ledger.Statement) Pledge {
	statement.By = by
	if by != s.seat {
		statement.Recalled = true
		statement.Recaller = s.seat.Incarnation
	}
	return Pledge{statement, s}
}

// sign is for the statements that say nothing of the disk.
func (s *Signer) sign(statement ledger.Statement) ledger.Statement {
	return s.pledge(s.seat, statement).Sign()
}

// SeatIn returns this node's seat in the group, if the disk records that seat.
func (s *Signer) SeatIn(group ledger.Group) (ledger.Seat, bool) {
	seat, ok := group.SeatOf(s.seat.Node)
	return seat, ok && slices.Contains(s.hard.incarnations, seat.Incarnation)
}

// Ready answers a pre-vote. It binds the node to nothing.
func (s *Signer) Ready(round ledger.Round) ledger.Statement {
	return s.sign(ledger.Statement{Kind: ledger.KindReady, Round: round})
}

// Witness signs a testimony for the present seat. It is no statement, and so no part of any offence.
func (s *Signer) Witness(t ledger.Testimony) ledger.Witness { return t.Sign(s.log, s.seat, s.key) }

// Propose signs the next header of this seat's round, or the first of a later one (Paxos Phase 2a).
func (s *Signer) Propose(h ledger.Header) (ledger.Proposal, error) {
	last := &s.proposed.Header
	switch {
	case h.Round.Leader != s.seat:
		return ledger.Proposal{}, ErrNoSeat
	case h.Round.Less(s.yielded), h.Round.Less(last.Round):
		return ledger.Proposal{}, ErrStale
	case h.Round == last.Round && !follows(last, &h), h.End() < h.First:
		return ledger.Proposal{}, ErrConflict
	}
	s.proposed = ledger.Proposal{Header: h}
	s.proposed.Signature = s.sign(s.proposed.Statement()).Signature
	return s.proposed, nil
}

func follows(parent, child *ledger.Header) bool {
	return child.Parent == parent.Hash() && child.Height > parent.Height && child.Height == parent.Height+1 &&
		child.First == parent.End() && child.Charter == parent.Charter
}

// Yield binds the seat to propose in no round below the given one, and names its last proposal. One
// yield settles all of a leader's rounds, as a quorum of promises would (the Phase 1 bypass of Matchmaker Paxos).
func (s *Signer) Yield(round ledger.Round) (ledger.Statement, error) {
	if round.Less(s.yielded) || !s.proposed.Round.Less(round) {
		return ledger.Statement{}, ErrStale
	}
	s.yielded = round
	return s.sign(ledger.Statement{Kind: ledger.KindYield, Round: round, Tip: s.proposed.Tip()}), nil
}

// Hold notes a block whose write has been queued. The highest such block is the tip.
func (s *Signer) Hold(p *ledger.Proposal) {
	s.hard.raiseTip(p)
	if p.Round == s.line.Round && p.Parent == s.line.Hash {
		s.line = p.Tip()
	}
}

// Vote pledges a vote for a block that has just been held (Paxos Phase 2b). It may be repeated.
func (s *Signer) Vote(block ledger.Tip, acceptors ledger.Group) (Pledge, error) {
	switch {
	case !acceptors.Has(s.seat):
		return Pledge{}, ErrNoSeat
	case block != s.hard.tip.Tip(), block.Round.Less(s.hard.promised):
		return Pledge{}, ErrStale
	case block.Round == s.voted.Round && block != s.line:
		return Pledge{}, ErrConflict
	}
	s.voted, s.line = block, block
	s.votedFor = s.hard.tip
	return s.LastVote(), nil
}

// LastVote pledges the last vote again. It is true for ever, so it may be sent at any time.
func (s *Signer) LastVote() Pledge {
	return s.pledge(s.seat, ledger.Statement{Kind: ledger.KindVote, Tip: s.voted})
}

// Promise binds the node to vote in no round below the given one, and names its tip (Paxos Phase 1b).
func (s *Signer) Promise(seat ledger.Seat, round ledger.Round) (Pledge, error) {
	if _, ours := s.SeatIn(ledger.Group{seat}); !ours {
		return Pledge{}, ErrNoSeat
	}
	if round.Less(s.hard.promised) || !s.hard.tip.Round.Less(round) {
		return Pledge{}, ErrStale
	}
	if round != s.hard.promised {
		s.hard.promised = round
		s.Save()
	}
	return s.pledge(seat, ledger.Statement{Kind: ledger.KindPromise, Round: round, Tip: s.hard.tip.Tip()}), nil
}

// PromiseFrom is Promise for a node whose tip does not descend from the given committed block, so that no round can build on it.
// It names that block or the last vote, whichever is higher, and returns it too. Only the present seat knows its last vote:
// the disk records what was held, so an earlier seat still names the tip.
func (s *Signer) PromiseFrom(committed *ledger.Proposal, seat ledger.Seat, round ledger.Round) (Pledge, ledger.Proposal, error) {
	promise, err := s.Promise(seat, round)
	if err != nil || seat != s.seat {
		return promise, s.hard.tip, err
	}
	named := *committed
	if s.voted.Above(named.Tip()) {
		named = s.votedFor
	}
	promise.statement.Tip = named.Tip()
	return promise, named, nil
}

// Commit must be called for a held block before the write of its commit is queued. A vote's only record on disk is its
// block, which a commit at or above its height discards. That commit is normally the new
// tip. In a forked log it may be of an earlier round, and then the tip is saved first.
func (s *Signer) Commit(p *ledger.Proposal) {
	if tip := &s.hard.tip; p.Round.Less(tip.Round) && tip.Height <= p.Height && s.savedTip != *tip {
		s.Save()
	}
}

// Rejoin notes a certified block that the node has reached by a snapshot, without seeing the blocks
// before it. Its descent from the last vote cannot be checked, so rule 3 starts again from it.
func (s *Signer) Rejoin(block ledger.Tip) {
	if block.Round == s.line.Round && block.Height > s.line.Height+1 {
		s.line = block
	}
}

// Tip returns the highest block that the node has held. It never goes down, even across a crash.
func (s *Signer) Tip() ledger.Proposal { return s.hard.tip }

// Proposed returns the present seat's last proposal, or the start of the log.
func (s *Signer) Proposed() *ledger.Proposal { return new(s.proposed) }

// Voted returns the present seat's last vote, or zero.
func (s *Signer) Voted() ledger.Tip { return s.voted }

// Yielded reports whether the present seat has given up the round.
func (s *Signer) Yielded(round ledger.Round) bool { return round.Less(s.yielded) }
