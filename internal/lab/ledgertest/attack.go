package ledgertest

import "example.com/kestrel/ledger"

// An Attack is a fork in which all but the culprits act honestly. The acceptors
// and matchmakers are n1, n2 and n3, and n1 leads. One reader hears from n1 and
// n2, and the other from n2 and n3.
type Attack struct {
	Name     string
	Culprits []string // each "NAME: OFFENCE", in order

	Left, Right *Log
	// Receipts are the two readers', for different entries at position 1, in
	// blocks above height 2.
	Receipts [2]*ledger.Receipt
}

// Attacks returns a fork for each offence.
func Attacks(seed uint64) []Attack {
	var attacks []Attack
	add := func(name string, play func(left, right *Log), culprits ...string) {
		left := NewAt(ledger.FirstProtocol, seed, 3, 2) // the published vectors are made from it
		left.Append("agreed")
		right := left.Fork()
		play(left, right)
		left.Append("take 5 mg")
		right.Append("take 50 mg")
		if name == "double-proposal" {
			right.Append("later") // so that no one need vote twice at one height
		}
		attacks = append(attacks, Attack{name, culprits, left, right, [2]*ledger.Receipt{left.heard(0, 1), right.heard(1, 2)}})
	}
	add("double-proposal", func(_, _ *Log) {}, "n1: double proposal")
	add("double-vote", func(_, _ *Log) {}, "n1: double proposal", "n2: double vote")
	add("hidden-vote", func(_, r *Log) { r.Open(r.election(0, 1, 2)) }, "n2: hidden vote")
	add("broken-yield", func(_, r *Log) { r.Open(r.ByYield(r.Seat(4), r.Group(4))) }, "n1: broken yield")
	add("hidden-round", func(l, r *Log) {
		l.Open(l.booking(1, 3, 0, 0, 1))
		r.Open(r.booking(2, 4, 0, 1, 2))
	}, "n2: hidden round")
	add("hidden-round-in-stop", func(l, r *Log) {
		l.Open(l.booking(1, 3, 0, 0, 1))
		r.Open(r.succession(4, 1, 2))
	}, "n2: hidden round")
	add("double-succession", func(l, r *Log) {
		l.Open(l.succession(3, 0, 1))
		r.Open(r.succession(4, 1, 2))
	}, "n2: double succession")
	add("lost-votes", func(_, r *Log) { r.Open(r.election(2, 0, 1, 2)) }, "n1: lost state", "n2: lost state")
	add("lost-bookings", func(l, r *Log) {
		l.Open(l.booking(1, 3, 0, 0, 1))
		r.Open(r.booking(2, 4, 2, 0, 1, 2))
	}, "n1: lost state", "n2: lost state")
	add("wrong-vouch", func(_, r *Log) {
		c := r.election(1, 1, 2)
		c.Vouches = []ledger.Vouch{r.Vouch(r.Seat(1), c.Round)}
		r.Open(c)
	}, "n2: wrong vouch", "operator: wrong vouch")
	return attacks
}

func (l *Log) seats(indices []int) (seats []ledger.Seat) {
	for _, i := range indices {
		seats = append(seats, l.Seat(i))
	}
	return seats
}

// heard returns the receipt of position 1, certified by the given founders if they are the acceptors.
func (l *Log) heard(from ...int) *ledger.Receipt {
	r := l.Receipt(1)
	if len(l.Charters) == 1 {
		l.voters = l.seats(from)
		r.Commit.Certificate = l.Certify(r.Commit.Certificate.Tip, l.voters...)
	}
	return r
}

// election hands the log to n5 on the given nodes' promises.
func (l *Log) election(recalled int, promisers ...int) *ledger.Charter {
	c := l.ByPromises(l.Seat(4), l.Group(4))
	l.Answer(&c.Promises[0], recalled, l.seats(promisers)...)
	return c
}

// booking hands the log to one node, some rounds ahead, on the given nodes' matches.
func (l *Log) booking(ahead uint64, heir, recalled int, matchers ...int) *ledger.Charter {
	round := ledger.Round{Number: l.Head().Round.Number + ahead, Leader: l.Seat(heir)}
	c := l.promised(l.booked(round, l.Group(heir), l.Charter().Matchmakers()))
	l.Answer(&c.Matches, recalled, l.seats(matchers)...)
	return c
}

// succession hands the log and the next generation to one node, on the given nodes' stops.
func (l *Log) succession(heir int, stoppers ...int) *ledger.Charter {
	c := l.ByStops(l.Seat(heir), l.Group(heir), l.Group(heir))
	l.Answer(&c.Stops[0], 0, l.seats(stoppers)...)
	return c
}
