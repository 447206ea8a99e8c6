package follow

import (
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAPrimaryParentThatSendsWildHeightsIsLeft(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	p := &spanReply{ID: 1, Blocks: []*state.Block{log.Append("5 mg")}}
	p.Blocks[0].Height, p.Certificate.Tip.Height = 1000, 2
	r := NewRelay(RelayConfig{Health: new(Health), Lineage: log.Lineage}, &paxos.Status{Membership: &state.Membership{}})
	f := newSpanFollower(r)
	f.membership = f.status.Membership // as the plan that finds a parent does
	primary := &parent{key: ledger.Key{1}, polling: polling{asked: 1, from: 1}}
	f.parents[primary.key], f.polled = primary, []*parent{primary}
	r.expect(primary.key)
	if err := r.Receive(primary.key, p.frame()); err != nil {
		t.Fatal(err)
	}
	f.onArrival(t.Context(), new(<-r.arrivals))
	if !r.config.Health.backsOff(primary.key, newOutlines) {
		t.Error("it keeps the primary parent")
	}
}

// The network keeps every key that it is told of for good.
func TestAParentCannotFillTheAddressBookWithMadeUpAcceptors(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	book := map[ledger.Key]bool{}
	f := newSpanFollower(NewRelay(RelayConfig{
		Health: new(Health), Lineage: log.Lineage, Learn: func(key ledger.Key, _ string) { book[key] = true },
	}, &paxos.Status{Membership: log.State.Membership}))
	liar := &parent{key: log.Seat(0).Node}
	for i := range 250 {
		news := new(spanReply)
		for j := range ledger.MaxGroupSeats {
			news.Acceptors = append(news.Acceptors, Contact{Key: ledger.Key{1, byte(i), byte(j)}, PeerAddress: "made.up:1"})
		}
		f.onNews(liar, news)
		f.plan()
		for _, key := range f.candidates {
			book[key] = true
		}
	}
	if len(book) > 300 {
		t.Errorf("one parent has brought in %d keys", len(book))
	}
	newcomer := ledger.Key{2}
	f.onNews(&parent{key: log.Seat(1).Node}, &spanReply{Acceptors: []Contact{{Key: newcomer, PeerAddress: "n4:1"}}})
	if !book[newcomer] {
		t.Error("another parent's word is no longer taken")
	}
}
