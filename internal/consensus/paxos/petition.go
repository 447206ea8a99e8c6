package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// petitionFor is how long the leader collects witnesses before it starts afresh, so that none is stale.
const petitionFor = 2 * time.Second

// A petition is the leader's collection of witnesses for one deed.
type petition struct {
	change       state.Change
	since, askAt time.Duration
	completeAt   time.Duration // when it had enough witnesses, or 0
	secondChoice bool          // another petition would do the same job better
}

// seek starts a petition for the deed, unless there is one, and returns it.
func (r *reconciler) seek(deed state.Deed) *petition {
	for _, p := range r.petitions {
		same := deed
		same.Last, same.Until = p.change.Last, p.change.Until
		if same == p.change.Deed() {
			return p
		}
	}
	deed.Last = r.chain.Height() + state.DeedBlocks
	p := &petition{change: deed.Change(), since: r.now}
	r.petitions = append(r.petitions, p)
	r.ask(p)
	return p
}

// enforce seeks witnesses for each pending revocation. It runs only while no round above the certified one is known,
// so the certified groups are the only ones whose quorums an election could need.
func (r *reconciler) enforce() {
	for _, node := range r.membership().PendingRevocations() {
		if r.proposedMembership().BeingRevoked(node) && !r.leader.queued(state.Enforce) {
			r.seek(state.Deed{Kind: state.Enforce, Node: node})
		}
	}
}

// pursuePetitions drops the petitions that are old or overtaken, and asks again for the others.
func (r *reconciler) pursuePetitions() {
	r.queueWitnessed()
	r.petitions = slices.DeleteFunc(r.petitions, func(p *petition) bool {
		return r.now > p.since+petitionFor || r.membership().CheckDeed(p.change.Deed(), r.place()) != nil && p.change.Kind != state.Heal
	})
	for _, p := range r.petitions {
		r.ask(p)
	}
}

// ask asks the seats that have not signed, if it is time to.
func (r *reconciler) ask(p *petition) {
	if p.completeAt > 0 || !r.due(&p.askAt) {
		return
	}
	unsigned := func(group ledger.Group, signed []ledger.Witness) []ledger.Key {
		return slices.DeleteFunc(slices.Clone(group), func(seat ledger.Seat) bool { return hasSigned(signed, seat) }).Nodes()
	}
	charter := r.view.led
	deed := p.change.Deed()
	r.send(&Petition{Round: charter.Round, Deed: deed}, unsigned(charter.Acceptors, p.change.Witnesses)...)
	if deed.Kind.NeedsClearances() {
		deed.Clearance = true
		r.send(&Petition{Round: charter.Round, Deed: deed}, unsigned(charter.Matchmakers(), p.change.Clearances)...)
	}
}

func hasSigned(witnesses []ledger.Witness, seat ledger.Seat) bool {
	return slices.ContainsFunc(witnesses, func(w ledger.Witness) bool { return w.By == seat })
}

// onWitnessed adds a witness to its petition, and queues the change once the membership would take it.
func (r *reconciler) onWitnessed(m *Witnessed) error {
	if !r.view.leads() || m.Round != r.view.led.Round {
		return nil
	}
	deed := m.Deed
	deed.Clearance = false
	i := slices.IndexFunc(r.petitions, func(p *petition) bool { return p.change.Deed() == deed })
	if i < 0 {
		return nil
	}
	change := &r.petitions[i].change
	by := m.Witness.By
	list := &change.Clearances
	counts := r.view.led.Matchmakers().Has(by) && deed.Kind.NeedsClearances()
	if !m.Deed.Clearance {
		// One witness that does not count would spoil the list.
		list = &change.Witnesses
		counts = r.view.led.Acceptors.Has(by) && (deed.Kind != state.Release || r.stays(by.Node))
	}
	if deed.Kind == state.Enforce && !r.membership().Outlasts(by.Node, deed.Node) {
		return nil
	}
	if !counts || hasSigned(*list, by) {
		return nil
	}
	if err := m.Deed.Testimony(m.Round).Verify(r.Lineage.ID(), m.Witness); err != nil {
		return err
	}
	*list = append(*list, m.Witness)
	if p := r.petitions[i]; p.completeAt == 0 && len(change.Witnesses) >= r.view.led.Acceptors.Majority() && r.leader.mayPropose(change) == nil {
		p.completeAt = r.now
		r.queueWitnessed()
	}
	return nil
}

// queueWitnessed queues the changes that have their witnesses. Releases wait a moment for each other, so that they
// share a block: a released node hears no more of the log, and may be reporting on the whole replacement.
// A second choice waits as long for the first.
func (r *reconciler) queueWitnessed() {
	more := slices.ContainsFunc(r.petitions, func(p *petition) bool { return p.change.Kind == state.Release && p.completeAt == 0 })
	r.petitions = slices.DeleteFunc(r.petitions, func(p *petition) bool {
		waits := p.change.Kind == state.Release && more || p.secondChoice
		due := p.completeAt > 0 && (!waits || r.now > p.completeAt+aliveFor)
		if due {
			r.leader.change(p.change)
		}
		return due
	})
}
