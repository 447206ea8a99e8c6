package server

import (
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAnAcceptorDoesNotRepeatAVerdictThatItsOwnCopyBelies(t *testing.T) {
	t.Parallel()
	l := ledgertest.New(1, 3, 0)
	for name, c := range map[string]struct {
		seat    ledger.Seat
		lacking uint64
		healthy bool
	}{
		"an acceptor that is whole":  {l.Seat(1), 0, true},
		"an acceptor that is not":    {l.Seat(1), 1, false},
		"a node that need hold none": {ledger.Seat{Node: ledger.Key{9}}, 1, true},
	} {
		holding := paxos.Holding{Through: 9, Evidence: true, Lacking: c.lacking}
		status := &paxos.Status{
			Seat: c.seat, Leader: l.Seat(0), Committed: ledger.Header{Height: 9}, HealthyThrough: 9, Charter: l.Charter(), Membership: &state.Membership{},
			Peers: map[ledger.Key]paxos.PeerStatus{c.seat.Node: {Alive: true, Seat: c.seat, Holding: holding}},
		}
		if got := healthyAt(status, 9); got != c.healthy {
			t.Errorf("%s: healthy is %v", name, got)
		}
		if !c.healthy && !slices.ContainsFunc(awaited(status, 9), func(p string) bool { return strings.Contains(p, "lacks some history") }) {
			t.Errorf("%s: it says %q", name, awaited(status, 9))
		}
	}
}
