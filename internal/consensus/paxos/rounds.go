package paxos

import (
	"slices"

	"example.com/kestrel/ledger"
)

// Round numbers, bookings and charters are permanent, so one seat must not be able to use them up or pile them up.
// Each is bounded in rate: numbers here, and the others in matchmaker.go. A fixed bound would not do: a liar could go right up to it, and leave
// honest nodes no room to outrank that.

const (
	// On one node's word, the highest known round number rises by at most maxRoundJump in each heartbeat,
	// so the numbers last for millions of years. On the word of two it may leap, which is how a node catches up.
	maxRoundJump = 1024
	maxRoundLeap = 1 << 32
)

// rounds knows the highest round that is booked anywhere, and how much higher a round it would believe in.
type rounds struct {
	*env
	highest ledger.Round
	limit   uint64 // of the numbers that it takes another node's word for
}

// raiseLimit runs at each heartbeat, given the live acceptors' highest numbers. It does nothing while there is no majority.
// A liar could otherwise use a long outage to lead a lone survivor far beyond what the others would believe on their return.
func (r *rounds) raiseLimit(claims []uint64, leaderAlive bool) {
	own := r.highest.Number
	slices.Sort(claims)
	if len(claims) >= 2 {
		own = min(max(own, claims[len(claims)-2]), own+maxRoundLeap)
	}
	if leaderAlive || len(claims) >= r.chain.Charter().Acceptors.Majority() {
		r.limit = own + maxRoundJump
	}
}

func (r *rounds) maxNumber() uint64 {
	return max(r.limit, r.chain.Charter().Round.Number+maxRoundJump)
}

// wild reports whether a round is too far ahead to be believed on another node's word. Either that node lies or this one is behind.
func (r *rounds) wild(round ledger.Round) bool {
	return r.highest.Less(round) && round.Number > r.maxNumber()
}

// trustRound notes a round that this node's next campaign must outrank, and that needs no one's word:
// it is the node's own, on its disk, or booked with a quorum.
func (r *rounds) trustRound(round ledger.Round) {
	if round.Generation <= r.membership().Generation { // it could not outrank a generation that it has yet to commit
		r.highest = ledger.MaxRound(r.highest, round)
	}
}

// noteRound notes another node's word that a round is booked, as far as that can be believed.
func (r *rounds) noteRound(round ledger.Round) {
	round.Number = min(round.Number, r.maxNumber())
	r.trustRound(round)
}

// nextRound returns a round of this seat that outranks all that it has heard of.
func (r *rounds) nextRound() ledger.Round {
	return ledger.Round{Generation: r.membership().Generation, Number: r.highest.Number + 1, Leader: r.seat}
}
