package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// A powerCut is a replacement under load, during which every machine loses power.
type powerCut struct {
	replaced, acceptors int
	erase               bool // one leaver's disk, while the power is off
	step                int  // how many messages are sent first, from the first booking on
}

// play reports whether the replacement had that many steps, and why the log did not go on after the cut.
func (p powerCut) play() (reached bool, _ error) {
	e := &explorer{World: New(Options{Seed: uint64(p.step), Acceptors: p.acceptors, InlineBytes: 1})}
	e.calm()
	wr := e.newWriter()
	leavers := e.Members()[:p.replaced]
	// The newcomers are far apart, so their round has several blocks of packs before its first certificate.
	newcomers := e.Replace(leavers...)
	for _, from := range newcomers {
		for _, to := range newcomers {
			e.slow[[2]*Machine{from, to}] = 30 * time.Millisecond
		}
	}
	count := e.atStep(p.step, func() {
		reached = true
		wr.stop() // or it would hand its packs in again
		for _, m := range e.machines {
			m.PowerOff()
		}
	})
	// The leavers' disks are slow to store those blocks.
	e.Intercept = func(_, to *Machine, m paxos.Message) bool {
		if opening, ok := m.(*paxos.Propose); ok && opening.Charter != nil && slices.Contains(leavers, to) {
			to.Hang(300 * time.Millisecond)
		}
		count(m)
		return true
	}
	e.Await(timeout, func() bool {
		if wr.sent-wr.acked < 2*maxInFlight {
			wr.append(1)
		}
		return reached || !slices.ContainsFunc(leavers, func(m *Machine) bool { return !e.Released(m) })
	})
	e.Intercept = nil
	e.Run(0)
	e.writers = []*writer{e.newWriter()}
	if victim := leavers[p.step%len(leavers)]; p.erase && e.mayLose(victim) {
		victim.Restore(0)
	}
	e.calm()
	e.checkDurability()
	return reached, e.Err()
}

// atStep returns a counter of the messages of campaigns and blocks, from the next booking on, which runs f at a step. A broadcast counts once.
func (w *World) atStep(step int, f func()) func(paxos.Message) {
	var last paxos.Message
	return func(m paxos.Message) {
		counts := false
		switch m.(type) {
		case *paxos.Book:
			counts = true
		case *paxos.Prepare, *paxos.Answer, *paxos.Stop, *paxos.Transfer, *paxos.Propose, *paxos.Certify:
			counts = last != nil
		}
		if counts && m != last {
			last = m
			if step--; step == 0 {
				w.after(0, f)
			}
		}
	}
}

func TestTheLogOutlivesAPowerCutAtEachStepOfAReplacement(t *testing.T) {
	slowtest.Mark(t)
	for _, shape := range []powerCut{{replaced: 3, acceptors: 3}, {replaced: 2, acceptors: 7}, {replaced: 4, acceptors: 7}} {
		for _, erase := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d of %d, erase %v", shape.replaced, shape.acceptors, erase), func(t *testing.T) {
				t.Parallel()
				cut := shape
				cut.erase = erase
				for reached := true; reached; {
					cut.step++
					var err error
					if reached, err = cut.play(); err != nil {
						t.Errorf("step %d: %v", cut.step, err)
					}
				}
				t.Logf("%d steps", cut.step)
			})
		}
	}
}

// Only the leavers may stand, and each must first get the packs of a round in which it has no seat.
func TestTheLogOutlivesAPowerCutBeforeTheNewcomersFirstCertificate(t *testing.T) {
	s := tell(t, Options{Acceptors: 3, InlineBytes: 1})
	leavers := s.Members()
	s.keepBusy()
	s.Replace(leavers...)
	var withPacks ledger.Tip
	holders := map[*Machine]bool{}
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		switch m := m.(type) {
		case *paxos.Propose:
			if !slices.Contains(leavers, from) && len(m.Packs) > 0 && withPacks == (ledger.Tip{}) {
				withPacks = m.Tip()
			}
			return m.Charter != nil || slices.Contains(leavers, from) || !slices.Contains(leavers, to)
		case *mempool.Held: // so the packs wait for the newcomers' round
			return !slices.Contains(leavers, from)
		case *paxos.Vote:
			if m.Tip.Round == withPacks.Round && m.Tip.Height >= withPacks.Height {
				holders[from] = true
			}
			return slices.Contains(leavers, from)
		}
		return true
	}
	s.await("most newcomers have stored a block of packs", func() bool { return len(holders) >= 2 })
	for _, wr := range s.writers {
		wr.stop() // or it would hand its packs in again
	}
	s.restart(s.machines...)
	s.Intercept = nil
	s.writers = []*writer{s.newWriter()}
	s.append()
	s.awaitHealth()
}
