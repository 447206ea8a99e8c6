package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Roster says who the members are and which parts they should play. The
// leader works to make the certified groups match it, so a change that is
// committed gets finished whoever leads.
type Roster struct {
	Members []Member // in order of admission

	Generation  ledger.Generation // the newest that the log has decided on
	Matchmakers ledger.Group      // that generation's

	// KeepFrom is the lowest height whose entries acceptors must hold. Those
	// below are in the archive, or discarded by the operators' choice.
	KeepFrom ledger.Height

	Revoked []Revocation // in order of keys
	Actions Actions
}

// A Card is what a node says of itself.
type Card struct {
	Enrolment     ledger.Enrolment
	PeerAddress   string
	ClientAddress string
	Site          string // where it runs, if that is shared with other hospitals' nodes
	Replica       bool   // it follows the log even when it has no part
	GatewayOnly   bool   // it holds no log, and takes no part
}

// Location names the nodes that are near this one.
func (card *Card) Location() string { return cmp.Or(card.Site, card.Enrolment.Hospital) }

// A Member is a node that the log has admitted.
type Member struct {
	Card
	Acceptor, Matchmaker bool // the parts that it should have
	Standing             Standing
	Successor            ledger.Key // who took over its parts
}

// A Standing is where a member is in its service.
type Standing uint8

// A serving member without parts is a spare or a replica.
const (
	Serving     Standing = iota
	Leaving              // replaced, but the log may still need its vote or its copy
	Withdrawing          // as Leaving, but its replacing another was cancelled: it serves again afterwards
	Released             // may be switched off
)

// Key returns the member's identity.
func (m *Member) Key() ledger.Key { return m.Enrolment.Key }

// Name returns what operators call the member.
func (m *Member) Name() string { return m.Enrolment.Name }

// HasPart reports whether the member should be an acceptor or a matchmaker.
func (m *Member) HasPart() bool { return m.Acceptor || m.Matchmaker }

// Spare reports whether the member stands by to replace another.
func (m *Member) Spare() bool { return m.Standing == Serving && !m.HasPart() && !m.Relayed() }

// Relayed reports whether the member hears of the log through others, and never from the leader.
func (m *Member) Relayed() bool {
	return (m.Replica || m.GatewayOnly) && m.Standing == Serving && !m.HasPart()
}

// Departing reports whether the member has lost its parts and awaits release.
func (m *Member) Departing() bool { return m.Standing == Leaving || m.Standing == Withdrawing }

// Seated reports whether the member has a part, or has yet to be released from one.
func (m *Member) Seated() bool { return m.HasPart() || m.Departing() }

// SpeaksFor reports whether the member's word is taken that an entry is from the hospital. It may be nil.
func (m *Member) SpeaksFor(hospital string) bool {
	return m != nil && (m.Seated() || m.Standing == Serving && m.Enrolment.Hospital == hospital)
}

// MaySend reports whether the member speaks for every origin in the batch.
func (m *Member) MaySend(batch *Batch) bool {
	for i := range batch.Appends {
		if !m.SpeaksFor(batch.Appends[i].Writer.Origin) {
			return false
		}
	}
	return true
}

func newRoster(genesis *ledger.Genesis) *Roster {
	r := &Roster{KeepFrom: 1}
	_, r.Matchmakers = genesis.Groups()
	for _, f := range genesis.Founders {
		card := Card{Enrolment: f.Enrolment, PeerAddress: f.PeerAddress, ClientAddress: f.ClientAddress}
		r.Members = append(r.Members, Member{Card: card, Acceptor: f.Acceptor, Matchmaker: f.Matchmaker})
	}
	return r
}

// Member returns the member with the given key, or nil.
func (r *Roster) Member(key ledger.Key) *Member {
	if i := r.Index(key); i >= 0 {
		return &r.Members[i]
	}
	return nil
}

// Index returns the member's place, which never changes, or -1.
func (r *Roster) Index(key ledger.Key) int {
	for i := range r.Members {
		if k := &r.Members[i].Enrolment.Key; k[0] == key[0] && *k == key { // the first byte nearly always decides
			return i
		}
	}
	return -1
}

// Has reports whether the card is a member's present one.
func (r *Roster) Has(card Card) bool {
	m := r.Member(card.Enrolment.Key)
	return m != nil && m.Card == card
}

// Named returns the member with the given name, or nil.
func (r *Roster) Named(name string) *Member {
	for i := range r.Members {
		if r.Members[i].Name() == name {
			return &r.Members[i]
		}
	}
	return nil
}

// Released reports whether the key is that of a member that has been let go.
func (r *Roster) Released(key ledger.Key) bool {
	m := r.Member(key)
	return m != nil && m.Standing == Released
}

// NameOf returns the member's name, or its key if it is no member.
func (r *Roster) NameOf(key ledger.Key) string {
	if m := r.Member(key); m != nil {
		return m.Name()
	}
	return key.String()
}

// Keys lists, in key order, the members that want accepts.
func (r *Roster) Keys(want func(*Member) bool) []ledger.Key {
	var keys []ledger.Key
	for i := range r.Members {
		if want(&r.Members[i]) {
			keys = append(keys, r.Members[i].Key())
		}
	}
	slices.SortFunc(keys, ledger.Key.Compare)
	return keys
}

// Allows reports whether next may follow the present group: it is as large, and
// each of its nodes is wanted or in that group already. So a leader cannot pick its own.
func (r *Roster) Allows(next, present ledger.Group, wanted func(*Member) bool) bool {
	return len(next) == len(present) && !slices.ContainsFunc(next, func(seat ledger.Seat) bool {
		_, stays := present.SeatOf(seat.Node)
		m := r.Member(seat.Node)
		return m == nil || !stays && !wanted(m)
	})
}

// A Change is a control record that alters the roster.
type Change struct {
	Kind ChangeKind

	Card        Card          // Admit
	Swaps       []Swap        // Replace
	Node        ledger.Key    // Cancel, Release, Revoke
	Time        uint64        // by the leader's clock, as in a header
	Matchmakers ledger.Group  // Succeed, Recover
	KeepFrom    ledger.Height // Trim

	Ready   []ledger.Statement // Succeed: the matchmakers' own word that they are there
	Warrant *ledger.Warrant    // Replace, Cancel, Revoke: nil only for self-healing and in a recovery
}

// A ChangeKind says which of a change's fields count.
type ChangeKind uint8

// The numbers are part of the format.
const (
	Admit   ChangeKind = 1 // add a member, or update its card
	Replace ChangeKind = 2 // hand members' parts to others
	Cancel  ChangeKind = 3 // give a leaving member its parts back
	Release ChangeKind = 4 // the log no longer needs a departing member
	Succeed ChangeKind = 5 // decide the next generation of matchmakers
	Trim    ChangeKind = 6 // raise KeepFrom
	Revoke  ChangeKind = 7 // refuse a key from now on
	Recover ChangeKind = 8 // begin an era after a fork, with every part given to the named seats
)

// A Swap gives every part of one member to another.
type Swap struct{ Old, New ledger.Key }

// With returns the roster after a change made in the given round, or says why
// the change cannot be made.
func (r *Roster) With(change *Change, round ledger.Round) (*Roster, error) {
	return r.withAll([]Change{*change}, round)
}

// withAll copies the members once at most, for there may be thousands.
func (r *Roster) withAll(changes []Change, round ledger.Round) (*Roster, error) {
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

func (r *Roster) make(change *Change, round ledger.Round) (err error) {
	if w := change.Warrant; w != nil && r.Deposed(w.Operator.Key) {
		return fmt.Errorf("operator %s is revoked", w.Operator.Name)
	}
	switch change.Kind {
	case Admit:
		err = r.admit(change.Card)
	case Replace:
		if change.Warrant == nil && !r.Heals(change.Swaps...) {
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
		err = r.revoke(change.Node, change.Warrant)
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

func (r *Roster) admit(card Card) error {
	m := r.Member(card.Enrolment.Key)
	switch named := r.Named(card.Enrolment.Name); {
	case r.IsRevoked(card.Enrolment.Key):
		return fmt.Errorf("the key of %s is revoked", card.Enrolment.Name)
	case named != m:
		return fmt.Errorf("the name %s and its key do not go together in this log", card.Enrolment.Name)
	case m == nil:
		r.Members = append(r.Members, Member{Card: card})
	default:
		m.Card = card
	}
	return nil
}

// Made reports whether the swap has been made already, so that a request can be repeated.
func (r *Roster) Made(s Swap) bool {
	old := r.Member(s.Old)
	return old != nil && !old.HasPart() && old.Successor == s.New
}

// Heals reports whether a leader may make the swaps unasked: one, to a spare. Losing
// one hospital must not come to cost a quorum where it did not before.
func (r *Roster) Heals(swaps ...Swap) bool {
	if len(swaps) != 1 {
		return false
	}
	old, heir := r.Member(swaps[0].Old), r.Member(swaps[0].New)
	if old == nil || heir == nil || !heir.Spare() {
		return false
	}
	at, acceptors := heir.Enrolment.Hospital, r.Keys(func(m *Member) bool { return m.Acceptor })
	return at == old.Enrolment.Hospital || r.Seats(at) < len(acceptors)/2
}

// Seats counts a hospital's members that have parts.
func (r *Roster) Seats(hospital string) int {
	return len(r.Keys(func(m *Member) bool { return m.HasPart() && m.Enrolment.Hospital == hospital }))
}

func (r *Roster) replace(swaps []Swap) error {
	named := map[ledger.Key]bool{}
	for _, s := range swaps {
		old, heir := r.Member(s.Old), r.Member(s.New)
		switch {
		case old == nil || heir == nil:
			return errors.New("only members can replace or be replaced")
		case old == heir || named[s.Old] || named[s.New]:
			return errors.New("a node may appear only once in a replacement")
		case r.Made(s):
		case !old.HasPart():
			return fmt.Errorf("%s is neither an acceptor nor a matchmaker", old.Name())
		case r.IsRevoked(s.New):
			return fmt.Errorf("the key of %s is revoked", heir.Name())
		case heir.GatewayOnly:
			return fmt.Errorf("%s is a gateway only", heir.Name())
		case heir.HasPart():
			return fmt.Errorf("%s is already an acceptor or a matchmaker", heir.Name())
		default:
			handOver(old, heir, Leaving)
		}
		named[s.Old], named[s.New] = true, true
	}
	return nil
}

func (r *Roster) cancel(node ledger.Key) error {
	old := r.Member(node)
	if old == nil || old.Standing != Leaving {
		return fmt.Errorf("%s is not being replaced", r.NameOf(node))
	}
	if r.IsRevoked(node) {
		return fmt.Errorf("the key of %s is revoked", old.Name())
	}
	heir := r.Member(old.Successor)
	if !heir.HasPart() {
		return fmt.Errorf("%s has been replaced in its turn: cancel that first", heir.Name())
	}
	handOver(heir, old, Withdrawing)
	return nil
}

func handOver(from, to *Member, standing Standing) {
	*to = Member{Card: to.Card, Acceptor: from.Acceptor, Matchmaker: from.Matchmaker}
	*from = Member{Card: from.Card, Standing: standing, Successor: to.Key()}
}

func (r *Roster) release(node ledger.Key) error {
	switch m := r.Member(node); {
	case m == nil || !m.Departing():
		return fmt.Errorf("%s is not departing", r.NameOf(node))
	case m.Standing == Withdrawing && !r.IsRevoked(node):
		*m = Member{Card: m.Card}
	default:
		m.Standing = Released
	}
	return nil
}

func (r *Roster) succeed(old ledger.Generation, next ledger.Group) error {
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

func (r *Roster) Code(c *ledger.Codec) {
	ledger.Each(c, &r.Members, func(m *Member) {
		m.Card.Code(c) //nolint:staticcheck // m.Code would seem to cover the whole member
		c.Bool(&m.Acceptor)
		c.Bool(&m.Matchmaker)
		ledger.Byte(c, &m.Standing)
		m.Successor.Code(c)
	})
	ledger.Uint64(c, &r.Generation)
	r.Matchmakers.Code(c)
	ledger.Uint64(c, &r.KeepFrom)
	ledger.List(c, &r.Revoked)
	r.Actions.Code(c)
}

func (card *Card) Code(c *ledger.Codec) {
	card.Enrolment.Code(c)
	c.String(&card.PeerAddress)
	c.String(&card.ClientAddress)
	c.String(&card.Site)
	c.Bool(&card.Replica)
	c.Bool(&card.GatewayOnly)
}

func (change *Change) Code(c *ledger.Codec) {
	ledger.Byte(c, &change.Kind)
	ledger.Uint64(c, &change.Time)
	switch change.Kind {
	case Admit:
		change.Card.Code(c)
	case Replace:
		ledger.Each(c, &change.Swaps, func(s *Swap) {
			s.Old.Code(c)
			s.New.Code(c)
		})
		ledger.Optional(c, &change.Warrant)
	case Release:
		change.Node.Code(c)
	case Cancel, Revoke:
		change.Node.Code(c)
		ledger.Optional(c, &change.Warrant)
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
