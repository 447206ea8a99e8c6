package state

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// leastWithReserve is the smallest group that must still bear a failure while nodes are drained. A smaller one could never drain any.
const leastWithReserve = 5

// A Liveness is what one node has itself seen of the other members.
type Liveness struct {
	// Votes requires the seats that the member was certified with. A restarted node answers only from a disk that may be old,
	// so it is no part of the firm majority that the next round needs. It also requires an acceptor's copy to be whole.
	Votes func(*Member) bool
	// Serves reports whether the member is ready for its hospital's clients.
	Serves func(*Member) bool
	// Signs reports whether the member can sign the feeds' roots. No node does while the feeds sleep.
	Signs func(*Member) bool
}

// servesHospital reports whether the member is one that its hospital's clients use.
func (m *Member) servesHospital() bool { return m.Acceptor || m.Relayed() }

// StandIns lists the members that can serve a node's clients while it is away.
func (r *Membership) StandIns(node ledger.Key) []ledger.Key {
	self := r.Member(node)
	return r.Keys(func(m *Member) bool {
		return self.servesHospital() && m != self && m.Enrolment.Hospital == self.Enrolment.Hospital && m.servesHospital() && !r.IsRevoked(m.Key())
	})
}

// Compete reports whether one member's drain bears on another's.
func (r *Membership) Compete(a, b ledger.Key) bool {
	x, y := r.Member(a), r.Member(b)
	return x.Seated() && y.Seated() || x.Enrolment.Hospital == y.Enrolment.Hospital
}

// CheckSparing says why the quorum, the feeds, the copies or its hospital's service cannot do without a member, besides those that are drained.
// A hospital that has only one node has no service to keep: its clients sign for themselves.
func (r *Membership) CheckSparing(node ledger.Key, certified *ledger.Charter, seen Liveness) error {
	m := r.Member(node)
	votes := func(o *Member) bool { return !r.condemned(o.Key()) && seen.Votes(o) }
	for _, group := range [][]ledger.Key{certified.Acceptors.Nodes(), certified.Matchmakers().Nodes(), r.Matchmakers.Nodes(), r.Keys(IsAcceptor), r.Keys(IsMatchmaker)} {
		if !slices.Contains(group, node) {
			continue
		}
		needed, what := len(group)/2+1, "a quorum"
		if len(group) >= leastWithReserve {
			needed, what = needed+1, "a quorum and one more failure"
		}
		if away := r.away(group, node, votes); len(group)-1-len(away) < needed {
			return fmt.Errorf("too few would be left for %s: %s", what, strings.Join(away, ", "))
		}
	}
	// A node that does not sign can always go, so feeds that are broken everywhere hold up no roll.
	if signers := certified.Acceptors.Nodes(); slices.Contains(signers, node) && seen.Signs(m) {
		if away := r.away(signers, node, seen.Signs); len(signers)-1-len(away) < certified.Acceptors.Majority() {
			return fmt.Errorf("too few would be left to sign the feeds: %s", strings.Join(away, ", "))
		}
	}
	if (m.Acceptor || m.IsLeaver() || m.Replica && !m.Scoped) && len(r.InNoStore()) > 0 {
		return fmt.Errorf("some old blocks are in no store, and %s may have the last copy: mend the archive", m.Name())
	}
	standIns := r.StandIns(node)
	if away := r.away(standIns, node, seen.Serves); len(standIns) > 0 && len(away) == len(standIns) {
		return fmt.Errorf("%s would have no node, until another is back or its key is revoked: %s", m.Enrolment.Hospital, strings.Join(away, ", "))
	}
	return nil
}

// away describes those of some members, other than one, that are drained or unable.
func (r *Membership) away(nodes []ledger.Key, but ledger.Key, able func(*Member) bool) (away []string) {
	for _, node := range nodes {
		switch m := r.Member(node); {
		case node == but:
		case r.Drained(node):
			away = append(away, m.Name()+" is drained")
		case m == nil || !able(m):
			away = append(away, r.NameOf(node)+" is down or has not caught up")
		}
	}
	slices.Sort(away)
	return away
}
