package paxos

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// survivors returns the two honest cores of a log of three, n2 and n3. Each has committed the log so far.
func survivors(t *testing.T, l *ledgertest.Log) (pair [2]*victim) {
	for i := range pair {
		self := l.Nodes[i+1]
		config := Config{Lineage: ledger.NewLineage(l.Genesis), Key: self.Private, NodeInfo: state.NodeInfo{Enrolment: self.Enrolment}, Incarnation: self.Seat.Incarnation}
		pair[i] = &victim{Core: New(config, &chain.Disk{}, time.UnixMilli(ledgertest.StartTime)), t: t, log: l}
		pair[i].mustHear(committed(l, 1))
	}
	return pair
}

// goOn lets the two talk, while n1 is silent. It returns an error unless one commits a block beyond the log in time.
func goOn(pair [2]*victim, within time.Duration) error {
	l := pair[0].log
	read := func(from ledger.Height, _ int) (*ledger.Span, error) { return l.Span(from, l.Head().Height), nil }
	for range within / choreEvery {
		for _, v := range pair {
			if v.chain.Height() > l.Head().Height {
				return nil
			}
			v.Tick(v.wall.Add(choreEvery))
			effects := v.Effects()
			for _, pledge := range effects.AfterSync {
				effects.Send = append(effects.Send, pledge.Sign())
			}
			for _, serve := range effects.Serve {
				effects.Send = append(effects.Send, serve.Complete(read))
			}
			deliver(v, effects.Send, pair)
		}
	}
	return errors.New("the honest majority commits nothing")
}

func deliver(from *victim, envelopes []Envelope, pair [2]*victim) {
	for _, e := range envelopes {
		for _, to := range pair {
			if m, err := Decode(Encode(e.Message)); err == nil && slices.Contains(e.To, to.seat.Node) {
				_ = to.Step(from.seat.Node, m) // as a node does, which only logs a refusal
			}
		}
	}
}

func TestTwoOfThreeGoOnWhenTheLeaderFallsSilent(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	pair := survivors(t, l)
	l.Append("order")
	pair[0].mustHear(committed(l, 2))
	if err := goOn(pair, 5*time.Second); err != nil {
		t.Error(err)
	}
}

// The leader commits a block with n2, and shows n3 a later round that leaves it out. That round has no certificate,
// but the liar's own vote would complete one. So no base can be both as high as n3's tip and on the log.
func TestLimitALieThatForksNothingHaltsTheLog(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	pair, other := survivors(t, l), l.Fork()
	l.Append("order")
	other.Open(other.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	pair[0].mustHear(committed(l, 2))
	pair[1].mustHear(pending(other, 2))
	knownbug.ExpectLimit(t, goOn(pair, time.Minute), "commits nothing")
}

// While n3 is cut off, the liar raises n2's round number for a minute. Then n3 takes as long to believe it.
func TestKnownBugPumpedRoundNumbersStallABareMajority(t *testing.T) {
	pair := survivors(t, ledgertest.New(1, 3, 0))
	pair[0].pass(time.Minute, math.MaxUint64, 0)
	knownbug.Expect(t, goOn(pair, 30*time.Second), "commits nothing")
	if err := goOn(pair, 2*time.Minute); err != nil {
		t.Errorf("the stall outlasts the pumping: %v", err)
	}
}
