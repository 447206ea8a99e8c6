package client_test

import (
	"errors"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
)

// drill returns an era that began from a copy of the log, which has since taken three more entries.
func (f *fakeCluster) drill() (drill *ledgertest.Log) {
	f.do(func() {
		drill = f.log.Fork()
		for range 3 {
			f.log.Append("a real order")
		}
		seats := drill.Group(0, 1, 2)
		drill.Open(drill.ByRecovery(nil, seats[0], seats, seats))
		drill.Append("a test order")
	})
	return drill
}

func TestAClientOfADisownedEraIsToldWhereThatEraBegan(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 1)
	drill := f.drill()
	began := drill.Charter().Base.End()
	f.do(func() {
		for range 9 { // so that its head lies beyond the true branch's end
			drill.Append("a test order")
		}
		f.nodes[0].view = drill
		f.nodes[0].discreet = true
	})
	c := f.dial(client.Options{Node: "n1"})
	_, err := c.End(deadline(t), false)
	check(t, err)
	f.do(func() {
		f.log.Open(f.log.ByDisowning(drill))
		f.nodes[0].view = nil
	})
	_, err = read(t, c, client.Query{From: 99})
	if era, ok := errors.AsType[*client.EraError](err); !ok || !era.Lost || era.From > began {
		t.Errorf("its era began at position %d, and it ends with: %#v", began, err)
	}
}

func TestAClientThatMetADisownedEraCountsNoLoss(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 1)
	drill := f.drill()
	f.do(func() { f.nodes[0].discreet = true })
	c := f.dial(client.Options{Node: "n1"})
	end, err := c.End(deadline(t), false)
	check(t, err)
	f.do(func() {
		own, other := f.log.Head().Height, drill.Head().Height
		f.nodes[0].say(&api.StatusResponse{Fork: true})
		f.nodes[0].exhibit = audit.Exhibit(f.log.Lineage, f.log.Commit(own, own), drill.Commit(other, other))
	})
	if _, err := c.End(deadline(t), false); !errors.Is(err, client.ErrNewEra) || c.MostSurvived(0) >= end {
		t.Fatalf("it has not met era 1: %v", err)
	}
	f.do(func() {
		f.log.Open(f.log.ByDisowning(drill))
		f.nodes[0].exhibit = nil
	})
	_, _ = c.End(deadline(t), false) // it has ended, and still learns of the era
	if kept := c.MostSurvived(0); kept != end || c.Overridden() != nil {
		t.Errorf("%d of %d entries survive, by its account: %v", kept, end, c.Overridden())
	}
}
