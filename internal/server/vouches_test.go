package server_test

import (
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/ledger"
)

func TestTheActionsListEveryVouchHoweverOld(t *testing.T) {
	n := start(t)
	for before, laterBytes := range []int{9 << 20, 0, 1} {
		n.lead(func(l *holdertest.Leader) {
			c := l.ByPromises(l.Seat(1), l.Group(0, 1, 2))
			c.Vouches = []ledger.Vouch{l.Vouch(l.Seat(0), c.Round)}
			l.Open(l.Complete(c))
			for bytes := 0; bytes < laterBytes; bytes += ledger.Size(l.Charter()) {
				l.Open(l.ByPromises(l.Seat(1), l.Group(0, 1, 2)))
			}
		})
		for range 2 { // the second reads no charter
			res, err := n.grpc().admin.Actions(t.Context(), &api.ActionsRequest{})
			n.must(err)
			if len(res.GetActions()) != before+1 || res.GetVouchesAfter() != 0 {
				t.Fatalf("of %d vouches, it lists those above block %d: %v", before+1, res.GetVouchesAfter(), res.GetActions())
			}
		}
	}
}
