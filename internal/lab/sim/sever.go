package sim

import (
	"slices"
	"time"
)

const (
	// severedRounds is how many appends each writer must make across one set of cuts, each within severedWithin.
	severedRounds = 3
	severedWithin = 20 * time.Second
)

// sever tests a promise: while a majority that includes the leader all reach each other,
// a writer that reaches one of them goes on appending, whichever other links are cut.
func (e *explorer) sever() {
	leader := e.Leader()
	if e.err != nil || leader == nil {
		return
	}
	majority := e.Members()
	majority = slices.DeleteFunc(majority, func(m *Machine) bool { return m == leader })
	e.rng.Shuffle(len(majority), func(i, j int) { majority[i], majority[j] = majority[j], majority[i] })
	majority = append(majority[:(len(majority)+1)/2], leader)
	e.cutAround(majority)

	sent, committed := e.Counts[bytesSent], e.Counts[bytesCommitted]
	for range severedRounds {
		if e.appendEverywhere(severedWithin) {
			e.Counts["appends across cuts"]++
			continue
		}
		if e.leadsWith(majority) {
			e.fail("a writer that reaches the leader's majority has had no answer for %v\n%s", severedWithin, e.describe())
		}
		e.Counts["cuts that moved the leader or the seats"]++
		e.calm()
		return
	}
	sent = e.Counts[bytesSent] - sent
	committed = e.Counts[bytesCommitted] - committed
	if most := maxCopies(len(e.Members())) * committed; sent > most {
		e.fail("%d bytes of bodies were sent to commit %d bytes of entries, want at most %d", sent, committed, most)
	}
	e.calm()
}

// maxCopies bounds the bytes that are sent for each that is committed. A writer sends a pack to each acceptor
// once. Then one after another may be asked to forward it to the rest, and a minority may do so in vain.
func maxCopies(acceptors int) int { return acceptors + (acceptors/2+1)*acceptors }

// cutAround cuts links at random, but none within the majority, and not one link from each writer to it.
func (e *explorer) cutAround(majority []*Machine) {
	share := func() float64 { return []float64{0.2, 0.5, 0.8, 1}[e.rng.IntN(4)] }
	between := share()
	for _, from := range e.machines {
		for _, to := range e.machines {
			inside := slices.Contains(majority, from) && slices.Contains(majority, to)
			if from != to && !inside && e.chance(between) {
				e.trace("cut %s > %s", from.Name, to.Name)
				e.Cut(from, to)
			}
		}
	}
	for _, wr := range e.writers {
		e.cutSome(wr, share())
		reached := e.pick(majority)
		delete(wr.cuts, reached)
		e.trace("%s reaches %s", wr.id, reached.Name)
	}
}

// cutSome cuts a share of a writer's links: one way or both, in silence or not.
func (e *explorer) cutSome(wr *writer, share float64) {
	e.Counts["writer's links cut"]++
	for _, m := range e.machines {
		if e.chance(share) {
			loses := [][2]bool{{true, true}, {true, false}, {false, true}}[e.rng.IntN(3)]
			wr.cuts[m] = cut{loses: loses, refuses: e.chance(0.3)}
		}
	}
}

// leadsWith reports whether the machines are still a majority of the acceptors, and no other machine has taken the lead.
func (w *World) leadsWith(majority []*Machine) bool {
	seats := 0
	for _, m := range majority {
		if w.charter.Acceptors.Has(m.Status().Seat) {
			seats++
		}
	}
	return seats >= w.charter.Acceptors.Majority() && slices.Contains(majority, w.byKey[w.charter.Round.Leader.Node])
}

// appendEverywhere has each writer append, and reports whether all were answered within the limit.
func (w *World) appendEverywhere(limit time.Duration) bool {
	for _, wr := range w.writers {
		wr.append(1)
	}
	return w.Await(limit, func() bool {
		return !slices.ContainsFunc(w.writers, func(wr *writer) bool { return wr.acked < wr.sent })
	})
}
