package relay

import (
	"testing"

	"example.com/kestrel/internal/paxos"
	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

func TestAGuideThatNamesWildHeightsIsLeft(t *testing.T) {
	p := &parcel{ID: 1}
	p.Commit.Proposals = make([]ledger.Proposal, 2)
	p.Commit.Proposals[0].Height, p.Commit.Proposals[1].Height, p.Commit.Certificate.Tip.Height = 1, 1000, 2
	r := New(Config{}, &paxos.Status{Roster: &state.Roster{}})
	f := newFollower(r)
	guide := ledger.Key{1}
	f.status, f.parents, f.asked = r.view.Load(), []*parent{{key: guide}}, ask{ID: 1, From: 1}
	if err := r.Receive(guide, p.frame()); err != nil {
		t.Fatal(err)
	}
	a := <-r.parcels
	f.onArrival(&a)
	if len(f.parents) > 0 || len(f.spans) > 0 {
		t.Errorf("it keeps %d parents and %d spans, want none", len(f.parents), len(f.spans))
	}
}
