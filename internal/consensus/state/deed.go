package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// DeedBlocks is for how many blocks a witness is good. A seat signs only if it has committed the block before those.
const DeedBlocks = 4096

// A Deed is a change that the cluster makes by itself: a trim, a finding, a release, a lapse, a self-healing, an enforcement or a step of a drain. Its grounds
// (a copy in the archive, a whole disk, a silent member) are facts that no block can show. So it needs
// witnesses from a majority of the round's acceptors, each of whom signs only what it has checked itself.
type Deed struct {
	Kind        ChangeKind
	Node, Spare ledger.Key
	KeepFrom    ledger.Height
	Archive     ledger.Hash // in a trim, the marker that the log is to record; zero if it has one, or has no archive
	Finding     Finding
	Until       uint64 // in a grant, the end of the lease
	Last        ledger.Height

	// Clearance makes it a matchmaker's part in a release: "from my floor up I list
	// no booking of the leaver, and I have synced the blocks that keep me from making one."
	// In an enforcement it says only that the matchmaker is up.
	Clearance bool
}

// Deed returns what the change's acceptors witness.
func (change *Change) Deed() Deed {
	return Deed{Kind: change.Kind, Node: change.Node, Spare: change.Spare, KeepFrom: change.KeepFrom, Archive: change.Archive, Finding: change.Finding, Until: change.Until, Last: change.Last}
}

// Change returns the change that does the deed, as yet with no witness.
func (d Deed) Change() Change {
	return Change{Kind: d.Kind, Node: d.Node, Spare: d.Spare, KeepFrom: d.KeepFrom, Archive: d.Archive, Finding: d.Finding, Until: d.Until, Last: d.Last}
}

// Testimony returns what a witness of the deed signs in a round.
func (d Deed) Testimony(round ledger.Round) ledger.Testimony {
	return ledger.Testimony{Round: round, Last: d.Last, Deed: ledger.Marshal(&d)}
}

// CheckDeed applies the rules that need no witness. A witness asks it of the block after its last commit.
func (r *Membership) CheckDeed(d Deed, at Place) error {
	seen := d.Last - DeedBlocks
	m := r.Member(d.Node)
	switch {
	case d.Last < DeedBlocks || at.Height <= seen || at.Height > d.Last:
		return errors.New("its witnesses are of another time")
	case d.Kind == Trim && (d.KeepFrom <= r.KeepFrom || d.KeepFrom > seen):
		return errors.New("it trims nothing, or blocks that its witnesses had not committed")
	case d.Archive != (ledger.Hash{}) && (d.Kind != Trim || r.Archive != ledger.Hash{}):
		return errors.New("only one trim may record the archive's marker")
	case d.Kind == Attest && (!r.IsNews(d.Finding) || d.Finding.At > seen || d.Finding.Blocks.High > seen && d.Finding.Fact == Stored):
		return errors.New("its finding adds nothing, or is dated after its witnesses looked")
	case d.Kind == Trim, d.Kind == Attest:
		return nil
	case d.Kind == Grant, d.Kind == Expire:
		return r.checkDrainDeed(d, at)
	case d.Kind == Enforce:
		return r.checkEnforce(d.Node, at)
	case m == nil || m.Changed > seen:
		return fmt.Errorf("%s is no member, or its roles have changed since the witnesses looked", r.NameOf(d.Node))
	case d.Kind == Lapse:
		return r.checkLapse(d.Node, at)
	case d.Kind == Heal && !r.Heals(d.Node, d.Spare):
		return errors.New("self-healing may not make that replacement")
	case d.Kind == Heal:
		return nil
	case d.Kind != Release || !m.IsLeaver():
		return fmt.Errorf("%s is not a leaver", m.Name())
	case at.Charter.Round.Generation != r.Generation,
		slices.Contains(at.Charter.Acceptors.Nodes(), d.Node), slices.Contains(r.Matchmakers.Nodes(), d.Node):
		return fmt.Errorf("%s still has a seat, or the matchmakers are changing", m.Name())
	case r.AwaitsStores(m, at.Charter):
		return fmt.Errorf("some store has yet to witness the groups without %s", m.Name())
	}
	return nil
}

// Heals reports whether a failed member's roles may go to a spare. Losing one
// hospital or one site must not come to cost a quorum where it did not before.
func (r *Membership) Heals(failed, spare ledger.Key) bool {
	old, newcomer := r.Member(failed), r.Member(spare)
	if old == nil || !old.HasRole() || r.Drained(failed) || r.Drained(spare) {
		return false
	}
	if newcomer == nil || !newcomer.Spare() || r.LacksArchive(newcomer) || r.Outdated(newcomer) || !r.keepsSites(old, newcomer) {
		return false
	}
	at := newcomer.Enrolment.Hospital
	return at == old.Enrolment.Hospital || !slices.ContainsFunc(roles, func(has Role) bool {
		there := r.Keys(func(m *Member) bool { return has(m) && m.Enrolment.Hospital == at })
		return has(old) && len(there) >= len(r.Keys(has))/2
	})
}

// perform makes a change that has witnesses.
func (r *Membership) perform(change *Change, at Place) error {
	if change.IsWriteOff(at) {
		return r.DeclareLost(change.Finding.Blocks, at)
	}
	if change.CarriesSeal() {
		return r.carrySeal(change.Finding, at)
	}
	if change.Kind == Trim && at.beginsEra() { // the recovery key has declared entries lost, so no node or archive owes any before them
		r.KeepFrom = max(r.KeepFrom, change.KeepFrom)
		if r.Archive != (ledger.Hash{}) {
			r.ArchivedFrom = r.KeepFrom
		}
		return nil
	}
	deed := change.Deed()
	acceptors := at.Charter.Acceptors
	if err := r.CheckDeed(deed, at); err != nil {
		return err
	}
	if err := checkWitnesses(deed, change.Witnesses, acceptors, acceptors.Majority(), at); err != nil {
		return err
	}
	if change.Kind == Attest && change.Finding.Fact.ofSealing() {
		r.Sealing.attest(change, at)
		return nil
	} else if change.Kind == Attest { // there are several a second, so they are no actions
		r.attest(change.Finding, at.Height)
		return nil
	}
	if change.Kind == Enforce { // the request is the action
		return r.enforceWitnessed(change, at)
	}
	if change.Kind == Grant || change.Kind == Expire { // likewise
		r.performDrainDeed(change, at.Height)
		return nil
	}
	action := Action{Kind: change.Kind, Height: at.Height, Time: change.Time}
	for _, w := range change.Witnesses {
		action.Witnesses = append(action.Witnesses, r.NameOf(w.By.Node))
	}
	switch m := r.Member(change.Node); change.Kind {
	case Trim:
		if change.Archive != (ledger.Hash{}) {
			r.ArchivedFrom = r.OwedFrom()
			r.Archive = change.Archive
		}
		r.KeepFrom = change.KeepFrom
		r.Actions.LastTrim = action
		r.Actions.Trims++
		return nil
	case Lapse:
		action.Node = m.Name()
		for _, other := range r.lapse(m, at)[1:] {
			along := action
			along.Node = other.Name()
			r.Actions.add(along, r.Protocol)
		}
	case Heal:
		action.Node = m.Name()
		action.Spare = r.NameOf(change.Spare)
		standing := Leaving
		if r.Drain(m.Key()) != nil { // its hospital has said that it is coming back
			standing = Withdrawing
			r.dropDrain(m.Key())
		}
		r.handOver(m, r.Member(change.Spare), standing, at.Height)
	default:
		action.Node = m.Name()
		if err := r.release(m, change, at); err != nil {
			return err
		}
	}
	r.Actions.add(action, r.Protocol)
	return nil
}

func (r *Membership) release(m *Member, change *Change, at Place) error {
	stays := func(w ledger.Witness) bool {
		witness := r.Member(w.By.Node)
		return witness != nil && witness.Acceptor
	}
	if slices.ContainsFunc(change.Witnesses, func(w ledger.Witness) bool { return !stays(w) }) {
		return errors.New("a witness of the release is leaving too")
	}
	clearance := change.Deed()
	clearance.Clearance = true
	if err := checkWitnesses(clearance, change.Clearances, r.Matchmakers, r.ClearancesFor(m, at.Charter), at); err != nil {
		return fmt.Errorf("matchmakers: %w", err)
	}
	if m.Standing == Withdrawing && !r.IsRevoked(m.Key()) {
		*m = Member{NodeInfo: m.NodeInfo, Changed: m.Changed}
	} else {
		m.Standing = Released
		m.LeftBy = ledger.Round{}
		m.WaivedBy = [2]string{}
		m.left = departure{}
	}
	if r.Protocol >= ledger.Protocol9 {
		m.ReleasedAt = at.Height
	}
	return nil
}

// ClearancesFor returns how many matchmakers must clear a leaver for release in the charter's round.
//
// One matchmaker that lists a booking of an erased group can stall every election that needs its
// answer. So it takes them all, unless none can hold such a booking. A matchmaker books in a generation
// only after it has committed the block that decided that generation. None can hold one, then, if
// the leaver had left by that block, and the generation's first certified round follows straight on.
func (r *Membership) ClearancesFor(leaver *Member, charter *ledger.Charter) int {
	if left := leaver.LeftBy; left != (ledger.Round{}) && left == charter.Base.Round && left.Generation+1 == charter.Round.Generation {
		return r.Matchmakers.Majority()
	}
	return len(r.Matchmakers)
}

// checkWitnesses requires that enough distinct seats of the group have signed the deed. One stray spoils the list.
func checkWitnesses(deed Deed, witnesses []ledger.Witness, group ledger.Group, enough int, at Place) error {
	if len(witnesses) < enough {
		return fmt.Errorf("it has %d witnesses, and needs %d", len(witnesses), enough)
	}
	testimony := deed.Testimony(at.Charter.Round)
	for i, w := range witnesses {
		if !group.Has(w.By) || slices.ContainsFunc(witnesses[:i], func(o ledger.Witness) bool { return o.By == w.By }) {
			return fmt.Errorf("the witness %v has no seat, or is counted twice", w.By)
		}
		if err := testimony.Verify(at.Lineage.ID(), w); err != nil {
			return fmt.Errorf("witness: %w", err)
		}
	}
	return nil
}

func (d *Deed) Code(c *ledger.Codec) {
	ledger.Byte(c, &d.Kind)
	c.Bool(&d.Clearance)
	d.Node.Code(c)
	d.Spare.Code(c)
	ledger.Uint64(c, &d.KeepFrom)
	d.Archive.Code(c)
	ledger.Uint64(c, &d.Last)
	if d.Kind == Attest {
		d.Finding.Code(c)
	}
	if d.Kind == Grant {
		ledger.Uint64(c, &d.Until)
	}
}
