package stores

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// These are as in the consensus core.
const (
	blocksPerTick     = 50 // 250 a second
	maxFindingsAtOnce = 16
	petitionFor       = 2 * time.Second
)

// A log is the committed blocks. It grows while its leader and a majority of its acceptors are up.
// Every change passes through [state.Membership.With], with real signatures.
type log struct {
	*World
	founded *ledgertest.Log
	charter ledger.Charter // only its acceptors change

	height     ledger.Height
	lastEntry  ledger.Height // the last block with entries
	membership *state.Membership
	leader     *node
	petitions  []*petition
}

// A petition is a deed that seeks witnesses.
type petition struct {
	deed    state.Deed
	since   time.Duration
	signers []ledger.Seat
	queued  bool
}

func newLog(w *World, seed uint64) *log {
	c := ledgertest.NewConsortium(seed, w.Acceptors, 0)
	if w.Upgrades {
		c.Protocol = ledger.Protocol8
	}
	l := &log{World: w, founded: c.Start()}
	w.log = l
	l.charter, l.height, l.membership = *l.founded.Charter(), 1, l.founded.State.Membership
	for i := range w.Acceptors + w.Replicas {
		name := fmt.Sprint("n", i+1)
		l.admit(name, "hospital-"+name, i >= w.Acceptors)
	}
	for range w.Liars {
		pick(w, w.nodes, func(n *node) bool { return !n.liar }).liar = true
	}
	l.leader = w.nodes[0]
	if w.Age > 0 {
		l.age()
	}
	return l
}

// admit adds a member, or has a founder say that it has the stores' addresses.
func (l *log) admit(name, hospital string, replica bool) *node {
	member := l.founded.Enrol(ledger.RoleNode, name)
	member.Enrolment.Hospital = hospital
	info := state.NodeInfo{Enrolment: member.Enrolment.Sign(l.founded.Root), Replica: replica, HasArchive: true, Protocol: ledger.LatestProtocol}
	n := &node{World: l.World, name: name, hospital: hospital, key: member.Enrolment.Key, verdict: noVerdict}
	n.retention = ledger.Height([]int{0, 500, 3000, 10_000}[l.rand.IntN(4)]) //nolint:gosec // not negative
	l.nodes = append(l.nodes, n)
	l.must(l.commit(l.founded.Admission(info, member.Private)))
	return n
}

// age gives the log a past, all of which is in the stores.
func (l *log) age() {
	record := func(deed state.Deed) {
		deed.Last = l.height + state.DeedBlocks
		l.must(l.commit(l.witnessed(deed, l.charter.Acceptors)))
	}
	l.height += l.Age
	l.lastEntry = l.height
	past := span(1, l.height-1)
	founding := l.stores[:1]
	if !l.Upgrades {
		founding = l.stores[:l.Stores]
		record(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: state.Configured, Settings: state.NewStoreSettings(l.names(l.Stores), l.Copies)}})
	}
	for _, s := range founding {
		s.marker, s.sound, s.listed = l.newMarker(), past, past
		if !l.Upgrades {
			record(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: state.Marked, Store: s.name, Marker: s.marker, At: l.height}})
			record(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: state.Stored, Store: s.name, Marker: s.marker, At: l.height, Blocks: past[0]}})
		}
	}
	record(state.Deed{Kind: state.Trim, KeepFrom: past[0].High + 1, Archive: l.stores[0].marker})
}

func (l *log) must(err error) {
	if err != nil {
		l.fail("the log refuses a change: %v", err)
	}
}

func (l *log) place() state.Place {
	return state.Place{Lineage: l.founded.Lineage, Charter: &l.charter, Height: l.height + 1}
}

// commit adds a block with one change.
func (l *log) commit(change state.Change) error {
	next, err := l.membership.With(&change, l.place())
	if err == nil {
		l.adopt(next)
	}
	return err
}

// adopt adds a block after which the membership is as given.
func (l *log) adopt(next *state.Membership) {
	l.height++
	if l.membership.CopiesNeeded() == 1 { // a trim that was witnessed under this rule may be committed under the next
		l.ghost.spent = span(1, l.height)
	}
	if next.DealtAt != l.membership.DealtAt {
		l.after(l.upTo(3*time.Second), l.lieAgain)
	}
	l.membership = next
	l.judge()
}

// command has operators of some hospitals ask for a thing, and reports whether none was refused.
func (l *log) command(command ledger.Command, operators ...string) bool {
	for _, name := range operators {
		operator := l.founded.Enrol(ledger.RoleOperator, name)
		request := (&ledger.AdminRequest{Operator: operator.Enrolment, Seen: l.height, Command: command}).Sign(l.founded.ID, operator.Private)
		if l.commit(state.Change{Kind: state.Request, AdminRequest: request}) != nil || l.membership.Actions.Outcome(request).Refusal.Refused() {
			return false
		}
	}
	verb, _ := command.Split()
	l.note(string(verb), "%s", command)
	return true
}

func (l *log) witnessed(deed state.Deed, by []ledger.Seat) state.Change {
	change := deed.Change()
	change.Time = uint64(l.clock().UnixMilli()) //nolint:gosec // not negative
	for _, seat := range by[:l.charter.Acceptors.Majority()] {
		change.Witnesses = append(change.Witnesses, deed.Testimony(l.charter.Round).Sign(l.founded.ID, seat, l.founded.Member(seat.Node).Private))
	}
	return change
}

// acceptors returns those that have seats and are up.
func (l *log) acceptors() []*node {
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !n.up() || !n.seated() })
}

func (l *log) live() bool {
	return l.leader.up() && l.leader.seated() && len(l.acceptors()) >= l.charter.Acceptors.Majority()
}

func (l *log) grow() {
	if l.loaded && l.live() {
		l.height += blocksPerTick
		l.lastEntry = l.height
	}
}

// elect begins a round. What the last leader had not committed is lost.
func (l *log) elect() {
	if acceptors := l.acceptors(); len(acceptors) >= l.charter.Acceptors.Majority() {
		l.leader, l.petitions = acceptors[l.rand.IntN(len(acceptors))], nil
		l.height++
		l.note("election", "%s", l.leader.name)
	}
}

// lead is one look of the leader's at its findings, at what may be trimmed, and at the leavers.
func (l *log) lead() {
	if !l.live() {
		if l.chance(0.3) {
			l.elect()
		}
		return
	}
	l.leader.tick(true)
	sought := 0
	for _, f := range l.leader.verdict.Findings {
		if sought < maxFindingsAtOnce && f.At <= l.height && l.membership.IsNews(f) {
			sought++
			l.seek(state.Deed{Kind: state.Attest, Finding: f})
		}
	}
	l.trim()
	if l.leader.liar && l.faulty {
		l.proposeLies()
	}
	l.petitions = slices.DeleteFunc(l.petitions, func(p *petition) bool {
		return l.now > p.since+petitionFor || l.membership.CheckDeed(p.deed, l.place()) != nil
	})
	for _, p := range l.petitions {
		l.pursue(p)
	}
	l.release()
}

func (l *log) seek(deed state.Deed) {
	if !slices.ContainsFunc(l.petitions, func(p *petition) bool { deed.Last = p.deed.Last; return deed == p.deed }) {
		deed.Last = l.height + state.DeedBlocks
		l.petitions = append(l.petitions, &petition{deed: deed, since: l.now})
	}
}

func (l *log) trim() {
	var heights []ledger.Height
	deed := state.Deed{Kind: state.Trim}
	for _, n := range l.acceptors() {
		heights = append(heights, min(n.verdict.Dispensable, l.height))
		if !l.membership.HasArchive() && n.verdict.Archive != (ledger.Hash{}) {
			deed.Archive = n.verdict.Archive
		}
	}
	slices.Sort(heights)
	if deed.KeepFrom = heights[len(heights)-l.charter.Acceptors.Majority()]; deed.KeepFrom > l.membership.KeepFrom {
		l.seek(deed)
	}
}

// proposeLies is what a corrupt leader adds: that each store has everything, and that all may be trimmed.
func (l *log) proposeLies() {
	for _, s := range l.membership.Stores {
		l.seek(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: state.Stored, Store: s.Name, Marker: s.Marker, At: l.height, Blocks: l.someOf(span(1, l.height))}})
	}
	if l.Sealed { // a key that no one has
		l.seek(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: state.Keyed, Marker: l.newMarker(), At: l.height}})
	}
	if l.membership.HasArchive() {
		l.seek(state.Deed{Kind: state.Trim, KeepFrom: l.height})
	}
}

// pursue asks the acceptors that have not signed. A deed that has its witnesses may be committed much later.
func (l *log) pursue(p *petition) {
	for _, n := range l.acceptors() {
		seat := l.founded.Member(n.key).Seat
		if !slices.Contains(p.signers, seat) && n.witnesses(p.deed) {
			p.signers = append(p.signers, seat)
		}
	}
	if p.queued || len(p.signers) < l.charter.Acceptors.Majority() {
		return
	}
	p.queued = true
	l.after(l.latency(), func() {
		if l.live() && l.membership.CheckDeed(p.deed, l.place()) == nil && l.commit(l.witnessed(p.deed, p.signers)) == nil {
			l.noteDeed(p.deed)
		}
	})
}

var factNames = map[state.Fact]string{
	state.Checked: "Checked", state.Damaged: "Damaged", state.Sealed: "Sealed", state.Configured: "Configured",
	state.Marked: "Marked", state.Stored: "Stored", state.Wanting: "Wanting", state.Stocked: "Stocked", state.Chartered: "Chartered", state.Inherited: "Inherited",
	state.Escrowed: "Escrowed", state.Keyed: "Keyed",
}

func (l *log) noteDeed(deed state.Deed) {
	if f := deed.Finding; deed.Kind == state.Attest {
		l.note(factNames[f.Fact], "%s %v, dated %d, in block %d", f.Store, f.Blocks, f.At, l.height)
		l.judgeFinding(f)
	} else {
		l.note("trim", "%d", deed.KeepFrom)
	}
}

// release lets a leaver go once a majority find that the stores stand in for it. Its disk is erased.
func (l *log) release() {
	for _, leaver := range l.nodes {
		if leaver.gone || !l.membership.Member(leaver.key).IsLeaver() {
			continue
		}
		agreed := slices.DeleteFunc(l.acceptors(), func(n *node) bool {
			return !n.liar && (n.view != l.membership || n.verdict.MayRelease() != nil)
		})
		hasRead := !l.membership.ReadsBack() || leaver.up() && leaver.view == l.membership && len(leaver.verdict.Unread) == 0
		if len(agreed) < l.charter.Acceptors.Majority() || !hasRead || !l.mayRelease(leaver) {
			continue
		}
		if last := leaver.pinned.Common(l.membership.InNoStore()); len(last) > 0 {
			l.fail("a last copy is at risk: %s is released with %v, which the log has in no store", leaver.name, last)
		}
		next := *l.membership
		next.Members = slices.Clone(next.Members)
		next.Member(leaver.key).Standing = state.Released
		leaver.gone, leaver.held, leaver.pinned = true, nil, nil
		l.note("release", "%s", leaver.name)
		l.adopt(&next)
	}
}
