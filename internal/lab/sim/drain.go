package sim

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// noticeWithin is how long a process may have been gone, and still be counted on by a witness.
const noticeWithin = time.Second

// A patching is what the checker knows of drains that no node does.
type patching struct {
	endedAt     map[ledger.Seat]time.Duration // when each process ended
	witnessedAt map[state.Deed]time.Duration  // when each grant was first signed
	grantedAt   map[ledger.Key]time.Duration  // the same, for each lease that is held
}

func newPatching() patching {
	return patching{map[ledger.Seat]time.Duration{}, map[state.Deed]time.Duration{}, map[ledger.Key]time.Duration{}}
}

// Ask has a machine sign a command with its own key, and hands that in until the log has decided it.
func (w *World) Ask(m *Machine, command ledger.Command) *ledger.AdminRequest {
	request := ledger.AdminRequest{Operator: m.nodeInfo.Enrolment, Seen: ledger.Height(len(w.log)), Command: command}.Sign(w.lineage.ID(), m.key)
	var ask func(times int)
	ask = func(times int) {
		if times > 0 && w.membership.Actions.Outcome(request) == nil {
			w.hand(request)
			w.after(resendAfter, func() { ask(times - 1) })
		}
	}
	ask(100)
	return request
}

// Drained reports whether the log has given the machine a lease.
func (w *World) Drained(m *Machine) bool { return w.membership.Drained(m.Key()) }

func (w *World) noteWitness(message paxos.Message) {
	if m, ok := message.(*paxos.Witnessed); ok && m.Deed.Kind == state.Grant && w.witnessedAt[m.Deed] == 0 {
		w.witnessedAt[m.Deed] = w.now
	}
}

// checkPatching holds a committed change to the rules of sites and drains. It counts for itself, and goes by what has really become of the machines.
func (w *World) checkPatching(change *state.Change, before *state.Membership, charter *ledger.Charter) {
	if change.Kind != state.Admit && w.Sites >= 3 && w.crowds(w.membership) && !w.crowds(before) {
		w.fail("a change of kind %d gives a site a majority", change.Kind)
	}
	m := w.byKey[change.Node]
	switch grantedAt, lease := w.grantedAt[change.Node], before.Drain(change.Node); {
	case change.Kind == state.Grant:
		w.Counts["drain"]++
		w.grantedAt[change.Node] = w.witnessedAt[change.Deed()]
		w.checkGrant(m, charter)
	case change.Kind == state.Heal && (before.Drained(change.Node) || before.Drained(change.Spare)):
		w.fail("self-healing takes or gives the roles of a drained node")
	case change.Kind == state.Expire && lease.Phase == state.Held && w.now < grantedAt+lease.Length()-noticeWithin:
		w.fail("the lease of %s is ended after %v of %v", m.Name, w.now-grantedAt, lease.Length())
	}
}

func (w *World) crowds(membership *state.Membership) bool {
	acceptors, seats := membership.Keys(state.IsAcceptor), map[string]int{}
	return slices.ContainsFunc(acceptors, func(node ledger.Key) bool {
		site := w.byKey[node].nodeInfo.Site
		seats[site]++
		return 2*seats[site] > len(acceptors)
	})
}

// checkGrant requires firm seats enough without the drained nodes, and another node for the hospital if it has one.
func (w *World) checkGrant(m *Machine, charter *ledger.Charter) {
	usable := func(seat ledger.Seat) bool {
		endedAt, ended := w.endedAt[seat]
		return !w.membership.Drained(seat.Node) && (!ended || endedAt > w.grantedAt[m.Key()]-noticeWithin)
	}
	for _, group := range []ledger.Group{charter.Acceptors, charter.Matchmakers()} {
		left := slices.DeleteFunc(slices.Clone(group), func(seat ledger.Seat) bool { return !usable(seat) })
		needed := group.Majority()
		if len(group) >= 5 {
			needed++
		}
		if slices.Contains(group.Nodes(), m.Key()) && len(left) < needed {
			w.fail("%s is drained, and leaves %d firm seats of %d", m.Name, len(left), len(group))
		}
	}
	for _, seat := range charter.Acceptors {
		other := w.membership.Member(seat.Node)
		sibling := other.Key() != m.Key() && other.Acceptor && other.Enrolment.Hospital == m.nodeInfo.Enrolment.Hospital
		if sibling && w.membership.Member(m.Key()).Acceptor && !usable(seat) {
			w.fail("%s is drained while its hospital's other node is away", m.Name)
		}
	}
}
