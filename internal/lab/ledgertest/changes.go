package ledgertest

import (
	"crypto/sha256"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Place returns the place of the next block in the present round.
func (l *Log) Place() state.Place {
	return state.Place{Lineage: l.Lineage, Charter: l.Charter(), Height: l.Head().Height + 1}
}

// Change adds one block with the given changes.
func (l *Log) Change(changes ...state.Change) *state.Block {
	return l.Add(state.Controls{Changes: changes})
}

// AddUnchecked adds one block with no entries, whose changes need not be valid. The state leaves them out.
func (l *Log) AddUnchecked(controls state.Controls) {
	b := *l.Add(state.Controls{}).Block
	controls.Protocol = l.State.Membership.Protocol
	b.Records = ledger.Marshal(&controls)
	b.Control = sha256.Sum256(b.Records)
	b.Proposal = l.Propose(b.Header)
	l.Blocks[len(l.Blocks)-1] = &state.Block{Block: &b, Controls: controls}
}

// Request returns an operator's request, as of the log's head.
func (l *Log) Request(by *Member, command ledger.Command) state.Change {
	request := ledger.AdminRequest{Operator: by.Enrolment, Seen: l.Head().Height, Command: command}
	return state.Change{Kind: state.Request, AdminRequest: request.Sign(l.ID, by.Private)}
}

// Command adds a block in which the operator's command is obeyed.
func (l *Log) Command(command ledger.Command) {
	change := l.Request(l.Operator, command)
	l.Change(change)
	if refusal := l.State.Membership.Actions.Outcome(change.AdminRequest).Refusal; refusal.Refused() {
		panic("ledgertest: " + refusal.String())
	}
}

// Revoke adds a block in which operators of two hospitals revoke a key.
func (l *Log) Revoke(key ledger.Key) {
	l.Change(l.Request(l.Operator, ledger.Revoking(key)), l.Request(l.Enrol(ledger.RoleOperator, "seconder"), ledger.Revoking(key)))
}

// Witnessed returns a deed, as of the log's head. Every acceptor
// that stays has witnessed it, and for a release or an enforcement the matchmakers have cleared it.
func (l *Log) Witnessed(deed state.Deed) state.Change {
	deed.Last = l.Head().Height + state.DeedBlocks
	change, membership := deed.Change(), l.State.Membership
	revoked := func(seat ledger.Seat) bool {
		return deed.Kind == state.Enforce && !membership.Outlasts(seat.Node, deed.Node)
	}
	change.Witnesses = l.Witnesses(deed, slices.DeleteFunc(slices.Clone(l.Charter().Acceptors), func(seat ledger.Seat) bool {
		return revoked(seat) || deed.Kind == state.Release && !membership.Member(seat.Node).Acceptor
	})...)
	if deed.Kind.NeedsClearances() {
		deed.Clearance = true
		change.Clearances = l.Witnesses(deed, slices.DeleteFunc(slices.Clone(l.Charter().Matchmakers()), revoked)...)
	}
	return change
}

// Witnesses has the given seats witness a deed in the present round, true or not.
func (l *Log) Witnesses(deed state.Deed, by ...ledger.Seat) (witnesses []ledger.Witness) {
	for _, seat := range by {
		witnesses = append(witnesses, deed.Testimony(l.Head().Round).Sign(l.ID, seat, l.Member(seat.Node).Private))
	}
	return witnesses
}

// Succession returns the change that makes a group the next matchmakers, of whom the given seats are ready.
func (l *Log) Succession(next ledger.Group, ready ...ledger.Seat) state.Change {
	change, round := state.Change{Kind: state.Succeed, Matchmakers: next}, ledger.Round{Generation: l.Head().Round.Generation + 1}
	for _, seat := range ready {
		change.Ready = append(change.Ready, l.Sign(seat, ledger.Statement{Kind: ledger.KindReady, Round: round}))
	}
	return change
}

// Reconcile opens a generation and a round with the groups that the membership wants.
func (l *Log) Reconcile() {
	wanted := func(role state.Role) (group ledger.Group) {
		for _, node := range l.State.Membership.Keys(role) {
			group = append(group, l.Member(node).Seat)
		}
		return group
	}
	acceptors, matchmakers, leader := wanted(state.IsAcceptor), wanted(state.IsMatchmaker), l.Head().Round.Leader
	if !acceptors.Has(leader) {
		leader = acceptors[0]
	}
	l.Change(l.Succession(matchmakers, matchmakers...))
	l.Open(l.ByStops(leader, acceptors, matchmakers))
}

// Release adds a block that releases a leaver, after a Reconcile if the leaver still has a seat.
func (l *Log) Release(node ledger.Key) {
	if charter := l.Charter(); slices.Contains(slices.Concat(charter.Acceptors.Nodes(), charter.Matchmakers().Nodes()), node) {
		l.Reconcile()
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Release, Node: node}))
}
