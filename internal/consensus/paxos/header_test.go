package paxos

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestVotersCheckSkipNoncesAndTime(t *testing.T) {
	for why, alter := range map[string]func(*ledger.Header){
		"skip link":          func(h *ledger.Header) { h.Skip = h.Parent },
		"barriers differ":    func(h *ledger.Header) { h.Nonces = ledger.Root(nil) },
		"before its parent":  func(h *ledger.Header) { h.Time -= 2 },
		"ahead of this node": func(h *ledger.Header) { h.Time += uint64(maxClockLead.Milliseconds()) },
	} {
		l := ledgertest.New(1, 3, 0)
		l.Append("order")
		v := newVictim(t, l)
		b := l.Add(state.Controls{Barriers: []state.Barrier{{Gateway: l.Seat(2), Root: ledger.Hash{1}}}})
		altered, header := *b.Block, b.Header
		alter(&header)
		altered.Proposal = l.Propose(header)
		v.mustRefuse(&Blocks{Pending: []*state.Block{{Block: &altered}}}, why)
		if len(v.said) > 0 {
			t.Errorf("%s: it voted", why)
		}
		v.mustHear(pending(l, b.Height))
		v.wantConsistent(ledger.KindVote)
	}
}

func TestANodeWithASlowClockFollowsCommits(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	v.wall = time.Unix(0, 0)
	l.Append("order")
	v.mustHear(committed(l, 2))
	if *v.chain.Committed() != l.Head() {
		t.Error("it did not commit")
	}
}

func TestNoOneBacksACandidateWhoseClockIsFarAhead(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for ahead, backed := range map[time.Duration]bool{maxClockLead: true, maxClockLead + time.Second: false} {
		v := newVictim(t, l)
		round := ledger.Round{Number: 2, Leader: l.Seat(0)}
		_ = v.Step(round.Leader.Node, &PreVote{Round: round, Certified: l.Head().Charter, Planned: true, Clock: v.clock() + uint64(ahead.Milliseconds())})
		if got := len(v.Effects().Send) > 0; got != backed {
			t.Errorf("%v ahead: backed is %v", ahead, got)
		}
	}
}

func TestEachNodeHasOnePlaceForItsOwnBarrier(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	v.mustRefuse(&Barrier{state.Barrier{Gateway: l.Seat(2)}}, "barrier")
	v.view.led = l.Charter()
	send := func(from ledger.Seat, root byte) {
		_ = v.Step(from.Node, &Barrier{state.Barrier{Gateway: from, Root: ledger.Hash{root}}})
	}
	for i := range 2 * maxQueueBarriers {
		send(ledger.Seat{Node: ledger.Key{byte(i), byte(i >> 8)}}, 0)
	}
	send(l.Seat(2), 1)
	send(l.Seat(2), 2)
	if queued := v.leader.barriers; len(queued) != maxQueueBarriers+1 || queued[maxQueueBarriers].Root[0] != 2 {
		t.Errorf("%d barriers are queued, the last with root %v", len(queued), queued[len(queued)-1].Root)
	}
}
