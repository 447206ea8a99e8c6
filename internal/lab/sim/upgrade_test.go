package sim

import (
	"testing"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// The node here claims a version that it lacks. For a moment the log claims the same of a node that has gone back to the old program.
func TestALeaderProposesNoSwitchThatItsOwnProgramLacks(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 1})
	node, next := s.Leader(), ledger.LatestProtocol+1
	node.nodeInfo.Protocol = next
	s.restart(node)
	s.await("the log has the claim", func() bool { return s.membership.Member(node.Key()).Protocol == next && s.Healthy() })

	operator := s.operatorEnrolment()
	operator.Hospital = node.nodeInfo.Enrolment.Hospital // which has every acceptor, and needs no second
	request := ledger.AdminRequest{Operator: operator.Sign(s.root), Seen: node.Status().Committed.Height, Command: ledger.Upgrading(next)}
	s.hand(request.Sign(s.lineage.ID(), s.operator))
	s.Run(time.Second)
	s.append()
	if got := node.Status().Membership.Protocol; got >= next {
		t.Errorf("the log is at version %d", got)
	}
}

// askForSwitch hands in the requests of two hospitals' operators.
func (w *World) askForSwitch(to ledger.Protocol) {
	for _, hospital := range []string{"north", "south"} {
		operator := w.operatorEnrolment()
		operator.Hospital = hospital
		seen := max(ledger.Height(len(w.log)), 1) - ledger.Height(hospital[0]%2) // the two share a key, and their requests must differ
		w.hand(ledger.AdminRequest{Operator: operator.Sign(w.root), Seen: seen, Command: ledger.Upgrading(to)}.Sign(w.lineage.ID(), w.operator))
	}
}

// exploreUpgrade plays a storm at the least live version, rolls every node, and has the switch asked for during a second storm.
func exploreUpgrade(o Options) (map[string]int, error) {
	o.Protocol = ledger.LeastLiveProtocol
	e := newExplorer(o)
	e.keepWriting(e.newWriter())
	e.storm()
	e.calm()
	if e.membership.Protocol != ledger.LeastLiveProtocol {
		e.fail("a log of old programs is at version %d", e.membership.Protocol)
	}
	e.Protocol = ledger.LatestProtocol
	for _, m := range e.machines {
		m.nodeInfo.Protocol = e.Protocol
		m.PowerOff()
		e.calm()
	}
	var ask func()
	ask = func() {
		if e.membership.Protocol < e.Protocol {
			e.askForSwitch(e.Protocol)
			e.after(time.Second, ask)
		}
	}
	e.after(e.upTo(stormLasts/2), ask)
	e.storm()
	e.calm()
	if !e.Await(healWithin, func() bool { return e.membership.Protocol == e.Protocol }) {
		e.fail("the log was not switched\n%s", e.describe())
	}
	e.calm()
	e.checkDurability()
	return e.Counts, e.Err()
}

func TestTheSwitchCanComeInAStorm(t *testing.T) {
	slowtest.Mark(t)
	explore(t, func(o Options) (map[string]int, error) {
		if *seeds == 100 && o.Seed >= 25 { // enough for every run of the tests
			return map[string]int{}, nil
		}
		return exploreUpgrade(o)
	})
}

func TestALogWithOneOldFounderBeginsAtThatFoundersVersion(t *testing.T) {
	w := New(Options{Acceptors: 3})
	old := w.machines[0]
	old.PowerOff()
	old.nodeInfo.Protocol = ledger.LeastLiveProtocol
	old.Start()
	if !w.Await(timeout, w.Healthy) || w.membership.Protocol != ledger.LeastLiveProtocol {
		t.Errorf("the log is at version %d\n%s", w.membership.Protocol, w.describe())
	}
}
