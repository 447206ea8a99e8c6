package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Change is a control record that alters the membership. It carries its own authority, which
// every node checks: none is made on the leader's word.
type Change struct {
	Kind ChangeKind
	Time uint64 // by the leader's clock, as in a header

	NodeInfo     NodeInfo             // Admit
	AdminRequest *ledger.AdminRequest // Request
	Node         ledger.Key           // Heal, Release, Revoke, Lapse, Enforce, Grant, Expire
	Until        uint64               // Grant
	Spare        ledger.Key           // Heal
	KeepFrom     ledger.Height        // Trim
	Archive      ledger.Hash          // Trim
	Finding      Finding              // Attest
	State        ledger.Hash          // Forget
	Matchmakers  ledger.Group         // Succeed, Recover
	Ready        []ledger.Statement   // Succeed: the matchmakers' own word that they are there

	// Heal, Release, Trim, Attest, Lapse, Enforce, Grant, Expire: see deed.go.
	Last       ledger.Height
	Witnesses  []ledger.Witness // acceptors'
	Clearances []ledger.Witness // matchmakers', for a Release or an Enforce
}

// A ChangeKind says which of a change's fields count.
type ChangeKind uint8

// The numbers are part of the format.
const (
	Admit   ChangeKind = 1 // add a member, or update its node info
	Request ChangeKind = 2 // do what an operator asks, or record why not
	Heal    ChangeKind = 3 // give a failed member's roles to a spare
	Release ChangeKind = 4 // the log no longer needs a leaver
	Succeed ChangeKind = 5 // decide the next generation of matchmakers
	Trim    ChangeKind = 6 // raise KeepFrom
	Revoke  ChangeKind = 7 // in a recovery, refuse a key from now on
	Recover ChangeKind = 8 // begin an era after a fork, with every role given to the named seats

	// From protocol version 7 on:
	Attest ChangeKind = 9  // record a finding about old blocks
	Lapse  ChangeKind = 10 // take back the roles of a newcomer that cannot be seated

	// From protocol version 9 on:
	Enforce ChangeKind = 16 // put a pending revocation in force
	Forget  ChangeKind = 17 // in a recovery, go on past lost outlines from the state that has this hash
	Grant   ChangeKind = 18 // give a node the drain that it waits for
	Expire  ChangeKind = 19 // end a drain's phase

	EndOutlines ChangeKind = 24 // in the first block of a log or an era, turn outlines off
)

// witnessed reports whether a change of the kind is a deed.
func (k ChangeKind) witnessed() bool {
	return k == Heal || k == Release || k == Trim || k == Attest || k == Lapse || k == Enforce || k == Grant || k == Expire
}

// NeedsClearances reports whether matchmakers too witness a deed of the kind.
func (k ChangeKind) NeedsClearances() bool { return k == Release || k == Enforce }

// Seats reports whether the change may give a role to a node that has none.
func (change *Change) Seats() bool {
	if change.Kind != Request {
		return change.Kind == Heal
	}
	verb, _ := change.AdminRequest.Command.Split()
	return verb == ledger.VerbReplace || verb == ledger.VerbAdd
}

// A Place is the block that a change is made in.
type Place struct {
	Lineage *ledger.Lineage
	Charter *ledger.Charter // the block's; once that is committed, its groups are the certified ones
	Height  ledger.Height
}

// With returns the membership after a change, or says why no block at that place may hold the change.
func (r *Membership) With(change *Change, at Place) (*Membership, error) {
	return r.withAll([]Change{*change}, at)
}

// withAll copies the members once at most, for there may be thousands.
func (r *Membership) withAll(changes []Change, at Place) (*Membership, error) {
	if at.Charter == nil {
		return nil, ledger.ErrUnknownCharter
	}
	next := *r
	ofMembers := slices.ContainsFunc(changes, func(change Change) bool { return change.Kind != Trim && change.Kind != Attest })
	if ofMembers {
		next.Members = append(make([]Member, 0, len(r.Members)+len(changes)), r.Members...)
	}
	for i := range changes {
		if err := next.make(&changes[i], at); err != nil {
			return nil, err
		}
		if kind := changes[i].Kind; kind != Trim && kind != Attest && kind != Admit {
			next.enforceUnseated(at.Height)
			next.revokeRemoved(at.Height)
			next.showAsks()
			next.tidyDrains()
		}
	}
	next.noteDeal(r, ofMembers, at)
	if ofMembers {
		next.noteRevocations(r, at.Height)
	}
	return &next, nil
}

func (r *Membership) make(change *Change, at Place) error {
	switch change.Kind {
	case Admit:
		return r.admit(change.NodeInfo, at)
	case Request:
		return r.decide(change, at)
	case Heal, Release, Trim, Attest, Lapse, Enforce, Grant, Expire:
		return r.perform(change, at)
	case Succeed:
		return r.succeed(change, at)
	case Revoke, Recover:
		return r.recover(change, at)
	case Forget:
		return r.allowForget(at)
	case EndOutlines:
		return r.endOutlines(at)
	default:
		return fmt.Errorf("unknown kind of change %d", change.Kind)
	}
}

func (r *Membership) admit(nodeInfo NodeInfo, at Place) error {
	e := &nodeInfo.Enrolment
	if err := e.Verify(at.Lineage.Root(at.Charter.Round.Generation.Era()), ledger.RoleNode); err != nil {
		return err
	}
	m := r.Member(e.Key)
	unsigned := nodeInfo.Verify(at.Lineage.ID())
	recovering := at.Charter.Recovery != nil && at.Height == at.Charter.Base.Height+1
	if recovering && unsigned != nil { // the recovery key answers for it, until the node signs it again
		nodeInfo.Serial = 1
		nodeInfo.Signature = ledger.Signature{}
	}
	switch {
	case !recovering && unsigned != nil: // or a leader could give out false addresses
		return fmt.Errorf("the node info of %s: %w", e.Name, unsigned)
	case !recovering && m != nil && nodeInfo.Serial <= m.Serial:
		return fmt.Errorf("the log has later node info of %s", e.Name)
	case r.Revokes(e.Key, e.Hospital):
		return fmt.Errorf("the key of %s is revoked", e.Name)
	case m == nil && r.retired.has(e.Key):
		return fmt.Errorf("%s was released long ago: set the machine up again, with a new key and name", e.Name)
	case !plain(&nodeInfo):
		return fmt.Errorf("the addresses, the site and the version of %s must be UTF-8, with no control characters", e.Name)
	case r.Named(e.Name) != m, m != nil && m.Enrolment.Hospital != e.Hospital:
		return fmt.Errorf("the name %s, its hospital and its key do not go together in this log", e.Name)
	case m != nil && m.Seated() && !e.Seatable: // no charter could name it
		return fmt.Errorf("%s has a seat, and this enrolment gives no right to one", e.Name)
	case nodeInfo.Scoped && r.Protocol < ledger.Protocol7:
		return fmt.Errorf("%s is scoped, which needs protocol version 7: run kestrel upgrade 7", e.Name)
	case nodeInfo.Scoped && e.Seatable:
		return fmt.Errorf("%s has the right to a seat, so it cannot be scoped", e.Name)
	case m == nil:
		r.enter(nodeInfo)
	default:
		m.NodeInfo = nodeInfo
	}
	return nil
}

func (r *Membership) succeed(change *Change, at Place) error {
	next := change.Matchmakers
	round := at.Charter.Round
	ready, err := ReadySeats(at.Lineage.ID(), change.Ready, func(ready ledger.Round) bool { return ready.Generation == round.Generation+1 })
	err = errors.Join(err, next.Check(at.Lineage.Genesis().Policy.LeastMatchmakers))
	switch {
	case round.Generation != r.Generation:
		return fmt.Errorf("generation %d already has a successor", round.Generation)
	case err != nil:
		return err
	case !IsReady(next, ready, r.Matchmakers):
		return errors.New("its matchmakers are not ready")
	case !r.Allows(next.Nodes(), r.Matchmakers, IsMatchmaker):
		return errors.New("its matchmakers are not the membership's")
	}
	r.Generation = round.Generation + 1
	r.Matchmakers = next
	for i := range r.Members {
		if m := &r.Members[i]; m.IsLeaver() && !slices.Contains(at.Charter.Acceptors.Nodes(), m.Key()) {
			m.LeftBy = round
		}
	}
	return nil
}

// ReadySeats returns the seats that signed the statements. Each must be a genuine
// statement of readiness, for a round that fits.
func ReadySeats(log ledger.Hash, statements []ledger.Statement, fits func(ledger.Round) bool) ([]ledger.Seat, error) {
	var ready []ledger.Seat
	for _, s := range statements {
		if s.Kind != ledger.KindReady || !fits(s.Round) || s.Recalled || len(ready) == ledger.MaxGroupSeats {
			return nil, fmt.Errorf("it holds a stray %v", s.Kind)
		}
		if err := s.Verify(log); err != nil {
			return nil, err
		}
		ready = append(ready, s.By)
	}
	return ready, nil
}

// IsReady reports whether a majority of the group is ready, and every other
// seat is carried over from the certified group.
func IsReady(group ledger.Group, ready []ledger.Seat, certified ledger.Group) bool {
	count := 0
	for _, seat := range group {
		if slices.Contains(ready, seat) {
			count++
		} else if !certified.Has(seat) {
			return false
		}
	}
	return count >= group.Majority()
}

func (change *Change) Code(c *ledger.Codec) {
	ledger.Byte(c, &change.Kind)
	ledger.Uint64(c, &change.Time)
	switch change.Kind {
	case Admit:
		change.NodeInfo.Code(c)
	case Request:
		ledger.Pointer(c, &change.AdminRequest)
	case Heal:
		change.Node.Code(c)
		change.Spare.Code(c)
	case Release, Enforce:
		change.Node.Code(c)
		ledger.List(c, &change.Clearances)
	case Trim:
		ledger.Uint64(c, &change.KeepFrom)
		change.Archive.Code(c)
	case Attest:
		change.Finding.Code(c)
	case Succeed:
		change.Matchmakers.Code(c)
		ledger.List(c, &change.Ready)
	case Grant:
		change.Node.Code(c)
		ledger.Uint64(c, &change.Until)
	case Revoke, Lapse, Expire:
		change.Node.Code(c)
	case Recover:
		change.Matchmakers.Code(c)
	case Forget:
		change.State.Code(c)
	case EndOutlines:
	default:
		c.Reject("unknown kind of change")
	}
	if change.Kind.witnessed() {
		ledger.Uint64(c, &change.Last)
		ledger.List(c, &change.Witnesses)
	}
}
