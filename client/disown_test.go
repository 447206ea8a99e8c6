package client_test

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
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

// A consumer that is restarted while the nodes are halted must not deliver the true branch's last orders again.
func TestAClientThatWaitsOutADisownedEraCountsNoLoss(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 1).keep()
	drill := f.drill()
	f.do(func() { f.nodes[0].discreet = true })
	earlier := f.dial(client.Options{Node: "n1"})
	end, err := earlier.End(deadline(t), false)
	check(t, errors.Join(err, earlier.Close()))
	f.do(func() {
		own, other := f.log.Head().Height, drill.Head().Height
		f.nodes[0].exhibit = audit.Exhibit(f.log.Lineage, f.log.Commit(own, own), drill.Commit(other, other))
	})
	c := f.dial(client.Options{Node: "n1"})
	waited := make(chan error, 1)
	ctx := deadline(t)
	go func() {
		_, err := c.End(ctx, false)
		waited <- err
	}()
	for c.Overridden() == nil {
		check(t, ctx.Err())
		time.Sleep(time.Millisecond)
	}
	f.do(func() {
		f.log.Open(f.log.ByDisowning(drill))
		f.nodes[0].exhibit = nil
	})
	check(t, <-waited)
	if kept := c.MostSurvived(0); kept != end || c.Overridden() != nil {
		t.Errorf("%d of %d entries survive, by its account: %v", kept, end, c.Overridden())
	}
}
