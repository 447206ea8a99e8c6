package relay

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	// stripes is how many parents a replica has. Each sends it that share of the log.
	stripes = 3

	// The plan has an acceptor send out the log once, and a replica twice.
	acceptorRoom = stripes
	replicaRoom  = 2 * stripes

	// MaxChildren bounds the replicas that one node feeds. It leaves room for those whose parents fail.
	MaxChildren = 2 * replicaRoom

	// standbys is how many other replicas one tries when its planned parents fail, before the acceptors.
	standbys = 12
)

// A place is a node with room for children.
type place struct {
	key  ledger.Key
	room int
}

// A line is the places that may still have room, earliest first.
type line []*place

// fill takes room in the earliest places, one each, until there are enough parents.
func (l *line) fill(parents []ledger.Key) []ledger.Key {
	for len(*l) > 0 && (*l)[0].room == 0 {
		*l = (*l)[1:]
	}
	for _, p := range *l {
		if len(parents) == stripes {
			break
		}
		if p.room > 0 && !slices.Contains(parents, p.key) {
			p.room, parents = p.room-1, append(parents, p.key)
		}
	}
	return parents
}

// Plan calls visit with each replica and its parents, in order of admission,
// until it returns false. A replica takes the earliest nodes that have room, in
// its own site if it can. So parents come before their children, a newcomer moves
// no one, and replacing acceptors moves only their own children.
func Plan(roster *state.Roster, visit func(replica ledger.Key, parents []ledger.Key) bool) {
	var all line
	for _, key := range acceptors(roster) {
		all = append(all, &place{key, acceptorRoom})
	}
	sites := map[string]line{}
	for i := range roster.Members {
		m := &roster.Members[i]
		if !m.Replica || m.Standing == state.Released {
			continue
		}
		site := sites[m.Location()]
		parents := all.fill(site.fill(nil))
		// Siblings share their parents, but not their guide.
		if !visit(m.Key(), rotate(parents, i)) {
			return
		}
		p := &place{m.Key(), replicaRoom}
		all, sites[m.Location()] = append(all, p), append(site, p)
	}
}

// candidates lists whom a replica may follow, best first: its planned parents,
// some other replicas that were admitted before it, and the acceptors.
func candidates(roster *state.Roster, self ledger.Key) []ledger.Key {
	var planned, earlier []ledger.Key
	Plan(roster, func(replica ledger.Key, parents []ledger.Key) bool {
		if planned = parents; replica != self {
			earlier = append(earlier, replica)
		}
		return replica != self
	})
	// They come from any site, since it may be a whole site that has failed.
	draw := rand.New(rand.NewPCG(binary.BigEndian.Uint64(self[:]), 0)) //nolint:gosec // no secret
	var others []ledger.Key
	for range min(standbys, len(earlier)) {
		i := draw.IntN(len(earlier))
		others, earlier[i] = append(others, earlier[i]), earlier[0]
		earlier = earlier[1:]
	}
	return slices.Concat(planned, others, rotate(acceptors(roster), int(self[0])))
}

func acceptors(roster *state.Roster) []ledger.Key {
	return roster.Keys(func(m *state.Member) bool { return m.Acceptor })
}

func rotate(keys []ledger.Key, by int) []ledger.Key {
	if len(keys) == 0 {
		return nil
	}
	return slices.Concat(keys[by%len(keys):], keys[:by%len(keys)])
}
