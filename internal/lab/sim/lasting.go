package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const year = 365 * 24 * time.Hour

// ExploreLasting gives a minority faults that last: cuts in one direction, slow links, hung disks and wrong clocks.
// The rest must go on taking appends, and must replace a member and then take it back. Once the faults end, the cluster must become healthy.
func ExploreLasting(o Options) (counts map[string]int, err error) {
	o.Acceptors = []int{3, 5, 7}[rand.New(rand.NewPCG(o.Seed, 1)).IntN(3)]
	e := &explorer{World: New(o)}
	e.newWriter()
	e.calm()

	members := e.Members()
	e.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	faulty := members[:e.Acceptors/2]
	for _, m := range faulty {
		e.afflict(m)
		e.Append(e.upTo(time.Second))
	}
	e.demand("an append", func() bool { return e.Append(time.Second) })

	old := e.pick(members)
	heir := e.swap(old, e.AddSpare())
	e.Anchor()
	if !slices.Contains(faulty, old) {
		e.swap(heir, old)
	}

	for _, m := range faulty {
		m.skew = 0
		if e.now < m.hungUntil {
			m.hungUntil = 0
			m.PowerOff()
		}
	}
	e.calm()
	return e.Counts, e.Err()
}

// afflict gives a machine one lasting fault, and may restart it.
func (e *explorer) afflict(m *Machine) {
	restart := e.chance(0.5)
	if restart {
		m.PowerOff()
		m.Start()
	}
	switch e.rng.IntN(5) {
	case 0:
		e.note("one-way cuts", m)
		for _, other := range e.machines {
			if k := e.rng.IntN(3); k == 0 {
				e.Cut(other, m)
			} else if k == 1 {
				e.Cut(m, other)
			}
		}
	case 1:
		e.note("slow link", m)
		e.Distance(m, e.upTo(500*time.Millisecond))
	case 2:
		m.Hang(time.Hour)
	case 3:
		e.note("wrong clock", m)
		m.skew = []time.Duration{-year, year}[e.rng.IntN(2)]
	default:
		e.note("clock wrong for a moment", m)
		m.skew = year
		e.Append(e.upTo(time.Second))
		m.skew = 0
		e.Run(2 * time.Second) // so that no message of that time is still on its way
	}
}

// swap demands that one machine takes another's roles, and returns the former.
func (e *explorer) swap(old, heir *Machine) *Machine {
	e.demand("the replacement of "+old.Name, func() bool {
		if m := e.membership.Member(old.Key()); m.HasRole() {
			e.Insist(ledger.Replacing(old.Name+"="+heir.Name), heir)
		}
		return e.Await(2*time.Second, func() bool { return e.Released(old) })
	})
	return heir
}

// demand fails the history unless some try succeeds in time. Each try must let time pass.
func (e *explorer) demand(what string, try func() bool) {
	for start := e.now; e.err == nil && !try(); {
		if e.now > start+healWithin {
			e.fail("%s has not ended in %v, with a sound majority\n%s", what, healWithin, e.describe())
		}
	}
}
