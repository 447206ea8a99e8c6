package sim

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// addReplica starts a replica, and a stand-in for package relay that fetches from any machine.
func (s story) addReplica() *Machine {
	m := s.enrol()
	m.nodeInfo.Replica = true
	s.auditor.AddEnrolment(m.nodeInfo.Enrolment)
	m.Start()
	var relay func()
	relay = func() {
		s.after(backfillEvery, relay)
		status, leader := m.Status(), s.Leader()
		if status == nil || !status.Relayed {
			return
		}
		if leader != nil && !status.Membership.Has(m.nodeInfo) {
			leader.act(func() { _ = leader.core.Admit(m.core.NodeInfo) }) // it is asked again
		}
		fetch := &paxos.Fetch{From: status.Committed.Height + 1, After: status.Committed.Hash(), Known: status.Committed.Round}
		s.send(m, paxos.Envelope{To: []ledger.Key{s.machines[s.rng.IntN(len(s.machines))].Key()}, Message: fetch})
	}
	relay()
	return m
}

func (s story) awaitFollowing(m *Machine) {
	s.t.Helper()
	s.append()
	height := ledger.Height(len(s.log))
	s.await(m.Name+" follows", func() bool { return m.Status().Committed.Height >= height && m.Status().Membership.Has(m.nodeInfo) })
}

func TestReplicaIsSilentUntilItIsGivenARole(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	replica := s.addReplica()
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		switch m := m.(type) {
		case *paxos.Fetch, *paxos.Blocks:
		case *paxos.Heartbeat: // here every node is a seed of every other, and so is asked the way
			if from == replica && !m.Reply || to == replica && m.Leading != nil {
				t.Errorf("%s sent a heartbeat to %s", from.Name, to.Name)
			}
		default:
			if from == replica || to == replica {
				t.Errorf("%s sent %s a %T", from.Name, to.Name, m)
			}
		}
		return true
	}
	s.awaitFollowing(replica)
	if rest := replica.core.Deadline(); rest < time.Second/2 {
		t.Errorf("a replica's core wants to be woken after %v", rest)
	}
	s.restart(s.Leader(), replica)
	s.awaitHealth()
	s.Replace(s.Leader())
	s.Run(time.Second)
	s.awaitHealth()
	s.awaitFollowing(replica)

	// It is given a role while it is down and has lost its disk, and is then needed for a quorum.
	s.Intercept = nil
	replica.Restore(0)
	s.Insist(ledger.Replacing(s.followers()[0].Name + "=" + replica.Name))
	s.await("it has a role", func() bool { return s.membership.Member(replica.Key()).Acceptor })
	replica.Start()
	s.awaitHealth()
	for _, m := range s.Members() {
		if m != replica {
			m.PowerOff()
			break
		}
	}
	s.append()
}
