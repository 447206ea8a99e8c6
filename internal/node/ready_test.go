package node

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// acceptorStatus is that of a lone acceptor whose round began after block 100.
func acceptorStatus(held paxos.Holding) (*paxos.Status, *state.Member) {
	seat := ledger.Seat{Node: ledger.Key{1}}
	self := &state.Member{Acceptor: true}
	self.Enrolment.Key = seat.Node
	charter := &ledger.Charter{Acceptors: ledger.Group{seat}}
	charter.Base.Height = 100
	return &paxos.Status{
		Seat: seat, Charter: charter, Membership: &state.Membership{KeepFrom: 10},
		Peers: map[ledger.Key]paxos.PeerStatus{seat.Node: {Alive: true, Holding: held}},
	}, self
}

func TestAnAcceptorIsReadyOnceItHasItsSeatAndAllHistoryThatCanBeHad(t *testing.T) {
	whole := paxos.Holding{From: 1, Through: 100, Evidence: true}
	noBodies := paxos.Holding{From: 90, Through: 100, Evidence: true}
	noOldBlocks := paxos.Holding{From: 10, Through: 100, Evidence: true, Lacking: 9}
	for name, c := range map[string]struct {
		held                             paxos.Holding
		unseated, bodiesStuck, restStuck bool
		ready                            bool
	}{
		"whole":                           {held: whole, ready: true},
		"late with new blocks":            {held: paxos.Holding{From: 1, Through: 100, Due: 200, Evidence: true}, ready: true},
		"without its seat":                {held: whole, unseated: true},
		"copying bodies":                  {held: noBodies},
		"copying bodies, with no archive": {held: noBodies, restStuck: true},
		"copying outlines":                {held: paxos.Holding{From: 1, Through: 100}},
		"copying old blocks":              {held: noOldBlocks},
		"no one has the bodies":           {held: noBodies, bodiesStuck: true, ready: true},
		"no one has the old blocks":       {held: noOldBlocks, restStuck: true, ready: true},
	} {
		status, self := acceptorStatus(c.held)
		if c.unseated {
			status.Seat.Incarnation++
		}
		if err := new(readiness).checkRoles(status, self, c.bodiesStuck, c.restStuck); (err == nil) != c.ready {
			t.Errorf("%s: %v", name, err)
		}
	}

	var r readiness
	for _, held := range []paxos.Holding{whole, noOldBlocks} {
		status, self := acceptorStatus(held)
		if err := r.checkRoles(status, self, false, false); err != nil {
			t.Errorf("an acceptor that has been whole is taken from its clients: %v", err)
		}
	}
}

func TestAnEmptyNodeIsNotReadyUntilItKnowsItsRoles(t *testing.T) {
	began := time.Now()
	status, _ := acceptorStatus(paxos.Holding{})
	status.LeaderRound.Number = 5
	var idle, following readiness
	if idle.learnRoles(status, began) || !idle.learnRoles(status, began.Add(uncalledFor)) {
		t.Error("an idle node must be ready once the leader has had time to call it, and no sooner")
	}
	status.Following = true
	if following.learnRoles(status, began) || following.learnRoles(status, began.Add(time.Hour)) {
		t.Error("a node believes the roles of an earlier round")
	}
	status.Charter.Round = status.LeaderRound
	if !following.learnRoles(status, began) {
		t.Error("a node in the leader's round does not believe its roles")
	}
}
