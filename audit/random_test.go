package audit_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

var seeds = flag.Uint64("seeds", 150, "random forks to audit")

// A grower extends a branch as if no other existed, so that whoever serves two
// branches lies.
type grower struct {
	*ledgertest.Log
	rng *rand.Rand
}

func (g grower) group() ledger.Group { return g.Group(g.rng.Perm(len(g.Nodes))[:3+g.rng.IntN(3)]...) }

func (g grower) some(of ledger.Group, n int) (seats []ledger.Seat) {
	for _, i := range g.rng.Perm(len(of))[:n] {
		seats = append(seats, of[i])
	}
	return seats
}

// vary makes the quorum firm, recalled, or recalled and vouched for.
func (g grower) vary(c *ledger.Charter, q *ledger.Quorum) {
	switch majority := q.Of.Majority(); g.rng.IntN(4) {
	case 0, 1:
		g.Answer(q, majority+1-g.rng.IntN(2), g.some(q.Of, majority+1)...)
	case 2:
		g.Answer(q, 0, g.some(q.Of, majority)...)
	default:
		g.Answer(q, 1, g.some(q.Of, majority)...)
		if vouch := g.Vouch(q.Statements[0].By, c.Round); !slices.Contains(c.Vouches, vouch) {
			c.Vouches = append(c.Vouches, vouch)
		}
	}
}

func (g grower) step(payload string) {
	var c *ledger.Charter
	switch leader := g.Seat(g.rng.IntN(2)); g.rng.IntN(6) {
	case 0:
		c = g.ByYield(leader, g.group())
	case 1:
		c = g.ByPromises(leader, g.group())
	case 2:
		c = g.ByStops(leader, g.group(), g.group())
		g.vary(c, &c.Stops[0])
	default:
		g.Append([]string{payload, payload}[:g.rng.IntN(3)]...)
		return
	}
	if g.vary(c, &c.Matches); c.Promises != nil {
		g.vary(c, &c.Promises[0])
	}
	g.Open(c)
}

// receipt returns the receipt of position, certified a little later.
func (g grower) receipt(position ledger.Position, payload string) *ledger.Receipt {
	for head := g.Head(); head.End() <= position || g.rng.IntN(2) == 0; head = g.Head() {
		g.step(payload)
	}
	r, acceptors := g.Receipt(position), g.Charter().Acceptors
	r.Commit.Certificate = g.Certify(r.Commit.Certificate.Tip, g.some(acceptors, acceptors.Majority())...)
	return r
}

func TestEveryRandomForkIsAttributed(t *testing.T) {
	count := map[ledger.Offence]int{}
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		left := grower{ledgertest.New(1, 3, 2), rng}
		for range rng.IntN(3) {
			left.step("both")
		}
		right, parting := grower{left.Fork(), rng}, left.Head()
		position := parting.End() + ledger.Position(rng.IntN(3))
		r := auditor(left.Log, left.receipt(position, "left"), right.receipt(position, "right")).Report()
		if r.Fork == nil || r.Fork.Position < parting.End() || r.Fork.Position > position || culprits(t, left.Log, r) == nil {
			t.Fatalf("seed %d: found the fork %+v and %d proofs, where position %d differs", seed, r.Fork, len(r.Verdict), position)
		}
		for _, p := range r.Verdict {
			count[p.Offence]++
		}
	}
	if t.Log(count); len(count) != 8 {
		t.Error("the forks do not cover every offence")
	}
}
