package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Change is a control record that alters the membership.
type Change struct {
	Kind ChangeKind

	NodeInfo    NodeInfo      // Admit
	Swaps       []Swap        // Replace
	Node        ledger.Key    // Cancel, Release, Revoke
	Time        uint64        // by the leader's clock, as in a header
	Matchmakers ledger.Group  // Succeed, Recover
	KeepFrom    ledger.Height // Trim

	Ready        []ledger.Statement   // Succeed: the matchmakers' own word that they are there
	AdminRequest *ledger.AdminRequest // Replace, Cancel, Revoke: nil only for self-healing and in a recovery
}

// A ChangeKind says which of a change's fields count.
type ChangeKind uint8

// The numbers are part of the format.
const (
	Admit   ChangeKind = 1 // add a member, or update its node info
	Replace ChangeKind = 2 // hand members' roles to others
	Cancel  ChangeKind = 3 // give a leaving member its roles back
	Release ChangeKind = 4 // the log no longer needs a leaver
	Succeed ChangeKind = 5 // decide the next generation of matchmakers
	Trim    ChangeKind = 6 // raise KeepFrom
	Revoke  ChangeKind = 7 // refuse a key from now on
	Recover ChangeKind = 8 // begin an era after a fork, with every role given to the named seats
)

// A Swap gives every role of one member to another.
type Swap struct{ Old, New ledger.Key }

// With returns the membership after a change made in the given round, or says why
// the change cannot be made.
func (r *Membership) With(change *Change, round ledger.Round) (*Membership, error) {
	return r.withAll([]Change{*change}, round)
}

// withAll copies the members once at most, for there may be thousands.
func (r *Membership) withAll(changes []Change, round ledger.Round) (*Membership, error) {
	next := *r
	if slices.ContainsFunc(changes, func(change Change) bool { return change.Kind != Trim }) {
		next.Members = append(make([]Member, 0, len(r.Members)+len(changes)), r.Members...)
	}
	for i := range changes {
		if err := next.make(&changes[i], round); err != nil {
			return nil, err
		}
	}
	return &next, nil
}

func (r *Membership) make(change *Change, round ledger.Round) (err error) {
	if w := change.AdminRequest; w != nil && r.Deposed(w.Operator.Key) {
		return fmt.Errorf("operator %s is revoked", w.Operator.Name)
	}
	switch change.Kind {
	case Admit:
		err = r.admit(change.NodeInfo)
	case Replace:
		if change.AdminRequest == nil && !r.Heals(change.Swaps...) {
			return errors.New("no operator has asked for the replacement, and self-healing may not make it")
		}
		err = r.replace(change.Swaps)
	case Cancel:
		err = r.cancel(change.Node)
	case Release:
		err = r.release(change.Node)
	case Succeed:
		err = r.succeed(round.Generation, change.Matchmakers)
	case Trim:
		r.KeepFrom = max(r.KeepFrom, change.KeepFrom)
	case Revoke:
		err = r.revoke(change.Node, change.AdminRequest)
	case Recover:
		err = r.recover(round.Generation, change.Matchmakers)
	default:
		err = fmt.Errorf("unknown kind of change %d", change.Kind)
	}
	if err != nil {
		return err
	}
	return r.Actions.add(change)
}

func (r *Membership) admit(nodeInfo NodeInfo) error {
	m := r.Member(nodeInfo.Enrolment.Key)
	switch named := r.Named(nodeInfo.Enrolment.Name); {
	case r.IsRevoked(nodeInfo.Enrolment.Key):
		return fmt.Errorf("the key of %s is revoked", nodeInfo.Enrolment.Name)
	case !nodeInfo.plain():
		return fmt.Errorf("the addresses and the site of %s must be UTF-8, with no control characters", nodeInfo.Enrolment.Name)
	case named != m:
		return fmt.Errorf("the name %s and its key do not go together in this log", nodeInfo.Enrolment.Name)
	case m != nil && m.Seated() && !nodeInfo.Enrolment.Seatable: // no charter could name it
		return fmt.Errorf("%s has a seat, and this enrolment gives no right to one", m.Name())
	case m == nil:
		r.Members = append(r.Members, Member{NodeInfo: nodeInfo})
	default:
		m.NodeInfo = nodeInfo
	}
	return nil
}

// Made reports whether the swap has been made already, so that a request can be repeated.
func (r *Membership) Made(s Swap) bool {
	old := r.Member(s.Old)
	return old != nil && !old.HasRole() && old.Successor == s.New
}

// Heals reports whether a leader may make the swaps unasked: one, to a spare. Losing
// one hospital must not come to cost a quorum where it did not before.
func (r *Membership) Heals(swaps ...Swap) bool {
	if len(swaps) != 1 {
		return false
	}
	old, newcomer := r.Member(swaps[0].Old), r.Member(swaps[0].New)
	if old == nil || newcomer == nil || !newcomer.Spare() {
		return false
	}
	at, acceptors := newcomer.Enrolment.Hospital, r.Keys(func(m *Member) bool { return m.Acceptor })
	return at == old.Enrolment.Hospital || r.RolesAt(at) < len(acceptors)/2
}

func (r *Membership) replace(swaps []Swap) error {
	named := map[ledger.Key]bool{}
	for _, s := range swaps {
		old, newcomer := r.Member(s.Old), r.Member(s.New)
		switch {
		case old == nil || newcomer == nil:
			return errors.New("only members can replace or be replaced")
		case old == newcomer || named[s.Old] || named[s.New]:
			return errors.New("a node may appear only once in a replacement")
		case r.Made(s):
		case !old.HasRole():
			return fmt.Errorf("%s is neither an acceptor nor a matchmaker", old.Name())
		case r.IsRevoked(s.New):
			return fmt.Errorf("the key of %s is revoked", newcomer.Name())
		case !newcomer.Enrolment.Seatable:
			return fmt.Errorf("%s is not enrolled with the right to a seat", newcomer.Name())
		case newcomer.GatewayOnly:
			return fmt.Errorf("%s is a gateway only", newcomer.Name())
		case newcomer.HasRole():
			return fmt.Errorf("%s is already an acceptor or a matchmaker", newcomer.Name())
		default:
			handOver(old, newcomer, Leaving)
		}
		named[s.Old], named[s.New] = true, true
	}
	return nil
}

func (r *Membership) cancel(node ledger.Key) error {
	old := r.Member(node)
	if old == nil || old.Standing != Leaving {
		return fmt.Errorf("%s is not being replaced", r.NameOf(node))
	}
	if r.IsRevoked(node) {
		return fmt.Errorf("the key of %s is revoked", old.Name())
	}
	newcomer := r.Member(old.Successor)
	if !newcomer.HasRole() {
		return fmt.Errorf("%s has been replaced in its turn: cancel that first", newcomer.Name())
	}
	handOver(newcomer, old, Withdrawing)
	return nil
}

func handOver(from, to *Member, standing Standing) {
	*to = Member{NodeInfo: to.NodeInfo, Acceptor: from.Acceptor, Matchmaker: from.Matchmaker}
	*from = Member{NodeInfo: from.NodeInfo, Standing: standing, Successor: to.Key()}
}

func (r *Membership) release(node ledger.Key) error {
	switch m := r.Member(node); {
	case m == nil || !m.IsLeaver():
		return fmt.Errorf("%s is not a leaver", r.NameOf(node))
	case m.Standing == Withdrawing && !r.IsRevoked(node):
		*m = Member{NodeInfo: m.NodeInfo}
	default:
		m.Standing = Released
	}
	return nil
}

func (r *Membership) succeed(old ledger.Generation, next ledger.Group) error {
	if old != r.Generation {
		return fmt.Errorf("generation %d already has a successor", old)
	}
	for _, seat := range next {
		if r.Member(seat.Node) == nil {
			return fmt.Errorf("matchmaker %v is not a member", seat.Node)
		}
	}
	least := uint8(len(r.Matchmakers))
	r.Generation, r.Matchmakers = old+1, next
	return next.Check(least)
}

func (change *Change) Code(c *ledger.Codec) {
	ledger.Byte(c, &change.Kind)
	ledger.Uint64(c, &change.Time)
	switch change.Kind {
	case Admit:
		change.NodeInfo.Code(c)
	case Replace:
		ledger.Each(c, &change.Swaps, func(s *Swap) {
			s.Old.Code(c)
			s.New.Code(c)
		})
		ledger.Optional(c, &change.AdminRequest)
	case Release:
		change.Node.Code(c)
	case Cancel, Revoke:
		change.Node.Code(c)
		ledger.Optional(c, &change.AdminRequest)
	case Succeed:
		change.Matchmakers.Code(c)
		ledger.List(c, &change.Ready)
	case Recover:
		change.Matchmakers.Code(c)
	case Trim:
		ledger.Uint64(c, &change.KeepFrom)
	default:
		c.Reject("unknown kind of change")
	}
}
