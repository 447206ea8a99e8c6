package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// Round numbers, bookings and charters are permanent, so one seat must not be able to use them up or pile them up.
// Each is bounded in rate. A fixed bound would not do: a liar could go right up to it, and leave
// honest nodes no room to outrank that.

const (
	// On one node's word, the highest known round number rises by at most maxRoundJump in each heartbeat,
	// so the numbers last for millions of years. On the word of two it may leap, which is how a node catches up.
	maxRoundJump = 1024
	maxRoundLeap = 1 << 32

	// A matchmaker takes bookingBurst bookings from one candidate at once, and after that one in each bookingEvery.
	// In a long wait for a round it takes only outageShares in as long again, so that the lists stay short.
	bookingBurst = 32
	bookingEvery = time.Second
	// A certified charter counts against its leader as one more booking for each bookingBytes.
	bookingBytes = 16 << 10
)

// A rationing is a node's count of what the others have used.
type rationing struct {
	maxNumber uint64 // the highest round number that it takes another node's word for
	raiseAt   time.Duration

	certified ledger.Round
	waited    time.Duration // for a round after the certified one
	countedAt time.Duration
	spent     map[ledger.Key]float64 // of each candidate's burst of bookings
}

// ration moves the bounds on, at each chore and each commit.
func (c *Core) ration() {
	r, certified := &c.rationing, c.chain.Charter()
	elapsed := c.now - r.countedAt
	r.countedAt = c.now
	if r.certified != certified.Round {
		r.certified, r.waited = certified.Round, 0
		r.spent[certified.Round.Leader.Node] += float64(ledger.Size(certified) / bookingBytes)
	}
	if certified.Round.Less(c.view.highest) {
		r.waited += elapsed
	}
	refund := float64(elapsed) / float64(max(bookingEvery, r.waited/outageShares))
	for node := range r.spent {
		if r.spent[node] -= refund; r.spent[node] <= 0 {
			delete(r.spent, node)
		}
	}
	if c.now >= r.raiseAt {
		r.raiseAt = c.now + heartbeatEvery
		c.raiseMaxNumber()
	}
}

// raiseMaxNumber does nothing while there is no majority. A liar could otherwise use
// a long outage to lead a lone survivor far beyond what the others would believe on their return.
func (c *Core) raiseMaxNumber() {
	acceptors, own := c.chain.Charter().Acceptors, c.view.highest.Number
	var claims []uint64
	for _, node := range acceptors.Nodes() {
		if p := c.peer(node); p != nil {
			claims = append(claims, p.Highest.Number)
		}
	}
	if slices.Sort(claims); len(claims) >= 2 {
		own = min(max(own, claims[len(claims)-2]), own+maxRoundLeap)
	}
	if c.leaderAlive() || len(claims) >= acceptors.Majority() {
		c.rationing.maxNumber = own + maxRoundJump
	}
}

func (c *Core) maxNumber() uint64 {
	return max(c.rationing.maxNumber, c.chain.Charter().Round.Number+maxRoundJump)
}

// wild reports whether a round is too far ahead to be believed on another node's word. Either that node lies or this one is behind.
func (c *Core) wild(round ledger.Round) bool {
	return c.view.highest.Less(round) && round.Number > c.maxNumber()
}

// trustRound notes a round that this node's next campaign must outrank, and that needs no one's word:
// it is the node's own, on its disk, or booked with a quorum.
func (c *Core) trustRound(round ledger.Round) {
	if round.Generation <= c.membership().Generation { // it could not outrank a generation that it has yet to commit
		c.view.highest = ledger.MaxRound(c.view.highest, round)
	}
}

// noteRound notes another node's word that a round is booked, as far as that can be believed.
func (c *Core) noteRound(round ledger.Round) {
	round.Number = min(round.Number, c.maxNumber())
	c.trustRound(round)
}

// spendBooking reports whether the candidate may book one more round now, and counts that booking.
func (c *Core) spendBooking(candidate ledger.Key) bool {
	if c.rationing.spent[candidate]+1 > bookingBurst {
		return false
	}
	c.rationing.spent[candidate]++
	return true
}
