package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// loseBlocks switches the machine off, and takes committed blocks off its disk as rot or retention would.
func (m *Machine) loseBlocks(lost func(ledger.Height) bool) {
	m.PowerOff()
	m.disk = newDisk(slices.DeleteFunc(slices.Clone(m.disk.durable), func(w chain.Write) bool {
		if w.Commit != nil {
			return slices.ContainsFunc(w.Commit.Blocks, func(b *ledger.Block) bool { return lost(b.Height) })
		}
		return w.Block != nil && lost(w.Block.Height)
	}))
}

func TestThreeDamagedDisksHeal(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	for range 100 {
		s.append()
	}
	damaged, top := append(s.followers()[:2], s.Leader()), ledger.Height(len(s.log))
	damaged[0].loseBlocks(func(h ledger.Height) bool { return h%7 == 0 && h < top })
	damaged[1].Restore(damaged[1].Backup() / 2) // cut short
	damaged[2].loseBlocks(func(h ledger.Height) bool { return h == 1 || h == top-1 })
	s.restart(damaged...)
	s.append()
	s.awaitHealth()
	for _, m := range damaged {
		for _, b := range s.log[:top] {
			if m.disk.blocks[b.Hash()] == nil {
				t.Fatalf("healthy, though %s lacks block %d", m.Name, b.Height)
			}
		}
	}
}

func TestOnlyAMajorityTrimsAndNewcomersNeedNothingTrimmed(t *testing.T) {
	const retention = 20
	s := tell(t, Options{Acceptors: 5})
	for range 20 * retention {
		s.append()
	}
	members, keepFrom := s.Members(), ledger.Height(len(s.log)-retention)
	members[0].dispensable, members[1].dispensable = keepFrom, keepFrom
	if s.Run(time.Second); s.membership.KeepFrom != 1 {
		t.Fatalf("two of five trimmed the log to %d", s.membership.KeepFrom)
	}
	members[2].dispensable = keepFrom
	s.await("trimmed", func() bool { return s.membership.KeepFrom == keepFrom })
	for _, m := range members {
		m.loseBlocks(func(h ledger.Height) bool { return h < keepFrom })
		m.Start()
		s.awaitHealth()
	}
	s.Replace(members...)
	s.await("released", func() bool { return s.Released(members[0]) })
	s.append()
}

func TestOnlyAMajorityThatIsBehindHoldsAppendsBackAndNeverABarrier(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	members := s.Members()
	members[0].behind, members[1].behind = true, true
	s.Run(time.Second)
	s.append()
	members[2].behind = true
	if s.Run(time.Second); s.Append(2 * time.Second) {
		t.Fatal("an append was taken")
	}
	leader, height := s.Leader(), len(s.log)
	leader.act(func() { leader.toLeader(&paxos.Barrier{Barrier: state.Barrier{Gateway: leader.Status().Seat}}) })
	s.await("a barrier is committed", func() bool { return len(s.log) > height })
	if s.Leader() != leader || s.writers[0].acked == s.writers[0].sent {
		t.Fatal("the leader was deposed, or the append rode with the barrier")
	}
	members[2].behind = false
	s.append()
}
