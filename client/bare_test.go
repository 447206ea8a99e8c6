package client_test

import (
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestANodeCannotHideAnEntryBehindABareHeader(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() {
		f.nodes[0].onSpan = func(s *ledger.Span) error {
			if s.Blocks[0].Height == 2 {
				*s = *f.log.Span(2, 3)
				s.Blocks = []*ledger.Block{s.Blocks[0], {Proposal: s.Blocks[1].Proposal}}
			}
			return nil
		}
	})
	count := 0
	for _, err := range f.dial(client.Options{}).Read(deadline(t), client.Query{Key: "ann"}) {
		check(t, err)
		count++
	}
	if count != 2 {
		t.Errorf("it read %d of 2 orders", count)
	}
}
