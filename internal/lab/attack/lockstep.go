package attack

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/faults/machine"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

// stride is how far the clocks may run past the last heartbeat that every follower has answered.
// It is long enough for the next heartbeat, and too short for any node to be taken for dead.
const stride = 100 * time.Millisecond

// A lockstep keeps a rogue in office while an attack is staged. A leader that a busy machine starves for a quarter of a
// second is deposed, as it should be. So the clocks of the consensus timers, the rogue's too, wait for the rogue's heartbeats.
// Safety rests on no clock, so this gives the attacker nothing but the luck that a real one would wait for.
//
// The attack must set [Attack.Lockstep], and its tricks must go through wrap. The rogue's lock guards the fields.
type lockstep struct {
	rogue *liar.Rogue
	scene *Scene

	ceiling   time.Time                // no clock passes it; zero while they run free
	stopped   bool                     // the ceiling rises no more
	followers map[ledger.Key]time.Time // each one's clock when it last answered, or zero
	since     time.Time                // earlier answers do not count
	rival     bool                     // a follower has campaigned, or has another leader
	heartbeat *paxos.Heartbeat         // the rogue's last, or nil if that was not a leader's
}

func newLockstep(ctx context.Context, s *Scene, rogue *liar.Rogue) *lockstep {
	l := &lockstep{rogue: rogue, scene: s}
	rogue.SetClock(l.now)
	go func() {
		for pause(ctx, stride) {
			l.locked(l.repeat)
		}
	}()
	return l
}

func (l *lockstep) now() time.Time { return machine.Below(l.ceiling) }

func (l *lockstep) locked(f func()) { l.rogue.Do(func(*paxos.Core) { f() }) }

// repeat sends the last heartbeat again. If that was lost, no clock would move and nothing else would.
func (l *lockstep) repeat() {
	if l.heartbeat != nil && !l.ceiling.IsZero() && !l.stopped {
		l.rogue.Send(l.heartbeat, slices.Collect(maps.Keys(l.followers))...)
	}
}

// begin returns once the rogue leads, and the named nodes can elect no other.
func (l *lockstep) begin(ctx context.Context, names ...string) error {
	if l.scene.machines == nil {
		return errors.New("the attack does not set Lockstep")
	}
	for {
		if err := l.rogue.Lead(ctx); err != nil {
			return err
		}
		membership := l.rogue.Status().Membership
		l.locked(func() {
			l.followers = map[ledger.Key]time.Time{}
			for _, name := range names {
				l.followers[membership.Named(name).Key()] = time.Time{}
			}
			l.rival = false
			l.stopped = false
			l.setCeiling(time.Now().Add(stride))
			l.since = time.Now()
		})
		inOffice := false
		err := l.rogue.Await(ctx, "every follower has answered the rogue", func(s *paxos.Status) bool {
			inOffice = s.Leads() && !l.rival
			return !inOffice || !l.slowest().IsZero()
		})
		if inOffice || err != nil {
			return err
		}
		l.end() // it had lost the lead before the clocks were bound
	}
}

// excuse lets the clocks go on without the given nodes' answers.
func (l *lockstep) excuse(nodes ...ledger.Key) {
	l.locked(func() {
		maps.DeleteFunc(l.followers, func(node ledger.Key, _ time.Time) bool { return slices.Contains(nodes, node) })
	})
}

// stop has the clocks stand still. Nodes still act on messages.
func (l *lockstep) stop() { l.locked(func() { l.stopped = true }) }

// end lets the clocks run free.
func (l *lockstep) end() { l.locked(func() { l.setCeiling(time.Time{}) }) }

func (l *lockstep) setCeiling(at time.Time) {
	l.ceiling = at
	if err := l.scene.machines.Change(func(c *machine.Conditions) { c.Ceiling = at }); err != nil {
		l.scene.Say("the clocks cannot be set: %v", err)
	}
}

func (l *lockstep) slowest() time.Time {
	return slices.MinFunc(slices.Collect(maps.Values(l.followers)), time.Time.Compare)
}

// wrap returns tricks that also drive the clocks.
func (l *lockstep) wrap(tricks liar.Tricks) liar.Tricks {
	return liar.Tricks{
		History: tricks.History,
		Hear: func(from ledger.Key, message paxos.Message) bool {
			if m, ok := message.(*paxos.Heartbeat); ok {
				l.hear(from, m)
			}
			return tricks.Hear(from, message)
		},
		Say: func(e *paxos.Envelope) bool {
			switch m := e.Message.(type) {
			case *paxos.Heartbeat:
				l.say(m)
			case *paxos.Transfer: // an honest leader may hand over to a nearer node
				return l.ceiling.IsZero() && tricks.Say(e)
			}
			return tricks.Say(e)
		},
	}
}

func (l *lockstep) say(m *paxos.Heartbeat) {
	if m.Leading == nil {
		l.heartbeat = nil
	} else if m.IsLearner && !m.Reply {
		l.heartbeat = m
	}
}

func (l *lockstep) hear(from ledger.Key, m *paxos.Heartbeat) {
	clock := time.UnixMilli(int64(m.Clock))
	if _, follows := l.followers[from]; !follows || l.ceiling.IsZero() || l.stopped || clock.Before(l.since) {
		return
	}
	loyal := m.Leader == l.rogue.Seat.Node
	l.rival = l.rival || !loyal || m.Campaigning != ledger.Round{}
	if !loyal || !m.Reply || l.heartbeat == nil {
		return
	}
	l.followers[from] = clock
	if next := l.slowest().Add(stride); next.After(l.ceiling) {
		l.setCeiling(next)
	}
}
