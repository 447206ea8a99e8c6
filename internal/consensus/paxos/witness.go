package paxos

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// The leader only suggests a trim, a release or a self-healing. It asks the seats to witness the deed,
// each of them checks the grounds for itself, and the control record carries their signatures.
// Package state has the rules by which every node then checks that record.

// petitionFor is how long the leader collects witnesses before it starts afresh, so that none is stale.
const petitionFor = 2 * time.Second

// A petition is the leader's collection of witnesses for one deed.
type petition struct {
	change       state.Change
	since, askAt time.Duration
	completeAt   time.Duration // when it had enough witnesses, or 0
}

// seek starts a petition for the deed, unless there is one, and returns it.
func (c *Core) seek(deed state.Deed) *petition {
	l := c.lead
	for _, p := range l.petitions {
		if deed.Last = p.change.Last; deed == p.change.Deed() {
			return p
		}
	}
	deed.Last = c.chain.Height() + state.DeedBlocks
	p := &petition{change: deed.Change(), since: c.now}
	l.petitions = append(l.petitions, p)
	c.ask(p)
	return p
}

// pursuePetitions drops the petitions that are old or overtaken, and asks again for the others.
func (c *Core) pursuePetitions() {
	l := c.lead
	c.queueWitnessed()
	l.petitions = slices.DeleteFunc(l.petitions, func(p *petition) bool {
		return c.now > p.since+petitionFor || c.membership().CheckDeed(p.change.Deed(), c.place()) != nil && p.change.Kind != state.Heal
	})
	for _, p := range l.petitions {
		c.ask(p)
	}
}

// ask asks the seats that have not signed, if it is time to.
func (c *Core) ask(p *petition) {
	if p.completeAt > 0 || !c.due(&p.askAt) {
		return
	}
	unsigned := func(group ledger.Group, signed []ledger.Witness) []ledger.Key {
		return slices.DeleteFunc(slices.Clone(group), func(seat ledger.Seat) bool { return hasSigned(signed, seat) }).Nodes()
	}
	charter, deed := c.lead.charter, p.change.Deed()
	c.send(&Petition{Round: charter.Round, Deed: deed}, unsigned(charter.Acceptors, p.change.Witnesses)...)
	if deed.Kind == state.Release {
		deed.Clearance = true
		c.send(&Petition{Round: charter.Round, Deed: deed}, unsigned(charter.Matchmakers(), p.change.Clearances)...)
	}
}

func hasSigned(witnesses []ledger.Witness, seat ledger.Seat) bool {
	return slices.ContainsFunc(witnesses, func(w ledger.Witness) bool { return w.By == seat })
}

// onPetition witnesses a deed for the leader of the certified round, if this seat finds its grounds true.
func (c *Core) onPetition(from ledger.Key, m *Petition) {
	certified, deed := c.chain.Charter(), m.Deed
	group := certified.Acceptors
	if deed.Clearance {
		group = certified.Matchmakers()
	}
	if m.Round != certified.Round || from != m.Round.Leader.Node || !group.Has(c.seat) {
		return
	}
	if deed.Kind == state.Heal {
		c.watch(deed.Node, deed.Spare)
	}
	if c.membership().CheckDeed(deed, c.place()) == nil && c.findsTrue(deed) {
		witness := c.signer.Witness(deed.Testimony(m.Round))
		c.send(&Witnessed{Round: m.Round, Deed: deed, Witness: witness}, from)
	}
}

// findsTrue reports whether this node has itself seen the grounds for a deed.
func (c *Core) findsTrue(deed state.Deed) bool {
	switch {
	case deed.Clearance:
		return deed.Kind == state.Release && c.clears(deed.Node)
	case deed.Kind == state.Trim:
		// What this node's word rests on must be the archive that the log records, by now or by this trim.
		marker := cmp.Or(c.membership().Archive, deed.Archive)
		return deed.KeepFrom <= c.holding.Dispensable && (c.holding.Archive == marker || c.holding.Archive == ledger.Hash{} && deed.Archive == ledger.Hash{})
	case deed.Kind == state.Release:
		return c.takesOver()
	default:
		return c.findsFailed(deed.Node) && c.alive(deed.Spare)
	}
}

// onWitnessed adds a witness to its petition, and queues the change once the membership would take it.
func (c *Core) onWitnessed(m *Witnessed) error {
	l := c.lead
	if l == nil || m.Round != l.charter.Round {
		return nil
	}
	deed := m.Deed
	deed.Clearance = false
	i := slices.IndexFunc(l.petitions, func(p *petition) bool { return p.change.Deed() == deed })
	if i < 0 {
		return nil
	}
	change, by := &l.petitions[i].change, m.Witness.By
	list, counts := &change.Clearances, l.charter.Matchmakers().Has(by) && deed.Kind == state.Release
	if !m.Deed.Clearance {
		// One witness that does not count would spoil the list.
		list, counts = &change.Witnesses, l.charter.Acceptors.Has(by) && (deed.Kind != state.Release || c.stays(by.Node))
	}
	if !counts || hasSigned(*list, by) {
		return nil
	}
	if err := m.Deed.Testimony(m.Round).Verify(c.Lineage.ID(), m.Witness); err != nil {
		return err
	}
	*list = append(*list, m.Witness)
	if p := l.petitions[i]; p.completeAt == 0 && len(change.Witnesses) >= l.charter.Acceptors.Majority() && c.mayPropose(change) == nil {
		p.completeAt = c.now
		c.queueWitnessed()
	}
	return nil
}

// queueWitnessed queues the changes that have their witnesses. Releases wait a moment for each other, so that they
// share a block: a released node hears no more of the log, and may be reporting on the whole replacement.
func (c *Core) queueWitnessed() {
	l := c.lead
	more := slices.ContainsFunc(l.petitions, func(p *petition) bool { return p.change.Kind == state.Release && p.completeAt == 0 })
	l.petitions = slices.DeleteFunc(l.petitions, func(p *petition) bool {
		due := p.completeAt > 0 && (p.change.Kind != state.Release || !more || c.now > p.completeAt+aliveFor)
		if due {
			c.change(p.change)
		}
		return due
	})
}
