package sim

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// A process that keeps its seat over a restore stands for one that is resumed from an image.
func TestAResumedProcessLearnsOfItsTwinFromItsPeers(t *testing.T) {
	for name, pick := range map[string]func(story) *Machine{
		"a leader":   func(s story) *Machine { return s.Leader() },
		"a follower": func(s story) *Machine { return s.followers()[0] },
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 3})
			m := pick(s)
			backup := m.Backup()
			s.followers()[1].PowerOff() // so every certificate has its vote
			s.append()
			m.Restore(backup)
			s.Intercept = func(from, _ *Machine, _ paxos.Message) bool { return from != m || !m.core.Resumed() }
			m.keepsSeat = true
			m.Start()
			s.await("it knows", m.core.Resumed)
		})
	}
}

func TestAForgedVoteEndsNoSeat(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	m := s.followers()[0]
	forged := *s.Leader().Status().Certificate
	forged.Tip.Height += 10
	forged.Votes = []ledger.Vote{{By: m.Status().Seat, Signature: forged.Votes[0].Signature}}
	m.step(s.Leader(), &paxos.Certify{Certificate: forged})
	s.restart(s.Leader())
	s.append()
	if slices.ContainsFunc(s.machines, func(m *Machine) bool { return m.core.Resumed() }) {
		t.Error("a process takes itself for resumed")
	}
}
