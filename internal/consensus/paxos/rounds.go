package paxos

import (
	"time"

	"example.com/kestrel/ledger"
)

// Round numbers, bookings and charters are permanent, so one seat must not be able to use them up or pile them up.
// Each is bounded from the last certified round. A fixed bound would not do: a liar could go right up to it, and
// leave honest nodes no room to outrank that. So each bound also moves, slowly, while no round is certified.

const (
	// A node believes in round numbers up to maxRoundJump above the certified one, and in one more for each numberEvery
	// that it has been waiting for a new round. At that rate the numbers last for millions of years.
	maxRoundJump = 1024
	numberEvery  = time.Millisecond

	// A matchmaker takes bookingBurst bookings from one candidate at once, and after that one in each bookingEvery.
	// In a long wait for a round it takes only outageShares in as long again, so that the lists stay short.
	bookingBurst = 32
	bookingEvery = time.Second
	// A certified charter counts against its leader as one more booking for each bookingBytes.
	bookingBytes = 16 << 10
)

// A rationing is what a node has counted since the last certified round.
type rationing struct {
	certified ledger.Round
	trusted   uint64        // the highest number that it believes in without waiting
	waited    time.Duration // for a new round, while there were nodes enough to open one
	countedAt time.Duration
	spent     map[ledger.Key]float64 // of each candidate's burst of bookings
}

func newRationing(certified, onDisk ledger.Round) rationing {
	return rationing{certified: certified, trusted: max(certified.Number+maxRoundJump, onDisk.Number), spent: map[ledger.Key]float64{}}
}

// ration moves the bounds on, at each chore and each commit.
func (c *Core) ration() {
	r, certified := &c.rationing, c.chain.charter()
	elapsed := c.now - r.countedAt
	r.countedAt = c.now
	if r.certified != certified.Round {
		r.certified, r.trusted, r.waited = certified.Round, certified.Round.Number+maxRoundJump, 0
		r.spent[certified.Round.Leader.Node] += float64(ledger.Size(certified) / bookingBytes)
	}
	if c.awaitsRound() {
		r.waited += elapsed
	}
	refund := float64(elapsed) / float64(max(bookingEvery, r.waited/outageShares))
	for node := range r.spent {
		if r.spent[node] -= refund; r.spent[node] <= 0 {
			delete(r.spent, node)
		}
	}
}

// awaitsRound reports whether a new round is due, and could be opened. Time without a majority does not
// count, or a liar could use a long outage to lead the survivors far beyond what the others would believe on their return.
func (c *Core) awaitsRound() bool {
	certified := c.chain.charter()
	if c.leaderAlive() {
		return certified.Round.Less(c.view.highest)
	}
	alive := 0
	for _, seat := range certified.Acceptors {
		if c.alive(seat.Node) {
			alive++
		}
	}
	return alive >= certified.Acceptors.Majority()
}

// maxNumber is the highest round number that this node takes another node's word for.
func (c *Core) maxNumber() uint64 {
	r := &c.rationing
	return r.trusted + uint64(r.waited/numberEvery)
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
