package paxos

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// backdating returns a log whose last block, of n1's, obeys an operator on its last day. The victim lacks that block, and its clock is later by so much.
func backdating(t *testing.T, late time.Duration) (*ledgertest.Log, *victim) {
	l := ledgertest.New(1, 3, 1)
	v := newVictim(t, l)
	until := l.Head().Time
	change := l.Request(l.Enrol(ledger.OperatorUntil(until), "dated"), ledger.Replacing("n3=n4"))
	change.Time = until
	l.Change(change)
	v.wall = v.wall.Add(late)
	return l, v
}

func TestALeaderCannotBackdateAnExpiredOperatorsRequest(t *testing.T) {
	l, v := backdating(t, 2*maxClockLead)
	v.mustRefuse(&Propose{Block: l.Block(2)}, "who expired")
	v.mustRefuse(pending(l, 2), "who expired")

	other := l.ByPromises(l.Seat(2), l.Group(0, 1, 2))
	l.Open(l.ByPromises(l.Seat(0), l.Group(0, 1, 2))) // it carries the block into a round of its own
	v.mustRefuse(pending(l, 2), "who expired")

	forged := pending(l, 2) // and it says that another has
	child := &state.Block{Block: l.Block(3).Outline()}
	child.Charter, child.Round = other.Hash(), other.Round
	forged.Charters, forged.Pending = append(forged.Charters, other), []*state.Block{l.Block(2), child}
	if v.hear(forged) == nil || v.chain.Holds(l.Block(2).Hash()) {
		t.Error("it holds the block")
	}
}

func TestARequestThatWasTakenInTimeOutlastsItsOperator(t *testing.T) {
	for name, comes := range map[string]func(*ledgertest.Log, *victim) *Blocks{
		"certified": func(l *ledgertest.Log, _ *victim) *Blocks { return committed(l, 2) },
		"carried by another hospital": func(l *ledgertest.Log, _ *victim) *Blocks {
			l.Append("order")
			l.Open(l.ByPromises(l.Seat(2), l.Group(0, 1, 2)))
			return pending(l, 2)
		},
		"held already": func(l *ledgertest.Log, v *victim) *Blocks {
			late := v.wall
			v.wall = time.UnixMilli(ledgertest.StartTime)
			v.mustHear(pending(l, 2))
			v.wall = late
			l.Append("order")
			return pending(l, 2)
		},
	} {
		l, v := backdating(t, 100*maxClockLead)
		v.mustHear(comes(l, v))
		if last := new(l.Head()).Hash(); !v.chain.Holds(last) && v.chain.Hash() != last {
			t.Errorf("%s: it lacks the last block", name)
		}
	}
}

func TestKnownBugALeaderCanBackdateARequestByADay(t *testing.T) {
	l, v := backdating(t, maxClockLead/2)
	var broken error
	if v.hear(pending(l, 2)) == nil {
		broken = errors.New("it took the request of an operator who had expired")
	}
	knownbug.Expect(t, broken, "had expired")
}
