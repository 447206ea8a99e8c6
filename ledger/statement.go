package ledger

import (
	"crypto/ed25519"
	"fmt"
)

// A Statement is something that a seat signs. Its kind says which fields count:
//
//	Proposal  Header                        this header is next in my round
//	Vote      Tip                           this block is my tip, and is on my disk
//	Promise   Round, Tip                    I will vote in no round below Round, and never voted above Tip
//	Yield     Round, Tip                    I will propose in no round below Round, and never proposed above Tip
//	Match     Round, Group, Floor, Listed   I booked Round for Group; Listed is every earlier booking from Floor up
//	Stop      Round.Generation, Group,      I book nothing more in this generation, whose successor is Group;
//	          Floor, Listed                 Listed as above
//	Ready     Round                         I am up, and may be seated for this round or generation
type Statement struct {
	Kind     Kind
	By       Seat
	Recalled bool        // signed by a later incarnation of the node, from a disk that may be old
	Recaller Incarnation // that incarnation; it counts only if Recalled

	Header *Header
	Tip    Tip
	Round  Round
	Group  Hash
	Floor  Round
	Listed []Booking // in ascending order

	Signature Signature
}

var kindNames = map[Kind]string{
	KindProposal: "proposal", KindVote: "vote", KindPromise: "promise", KindYield: "yield",
	KindMatch: "match", KindStop: "stop", KindReady: "ready",
}

func (k Kind) String() string {
	if name, ok := kindNames[k]; ok {
		return name
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// Sign returns the statement, signed for the given log.
func (s Statement) Sign(log Hash, private ed25519.PrivateKey) Statement {
	s.Signature = sign(private, s.Message(log))
	return s
}

// Verify checks that the statement's seat signed it for the given log.
func (s *Statement) Verify(log Hash) error {
	switch {
	case !s.wellFormed():
		return fmt.Errorf("%w: a statement of no known kind, or a proposal with no header", ErrMalformed)
	case s.lists() && !ascending(s.Listed):
		return fmt.Errorf("%w: the list in the %v of %v is out of order", ErrMalformed, s.Kind, s.By)
	}
	if err := verify(s.By.Node, s.Message(log), s.Signature); err != nil {
		return fmt.Errorf("%v: %w", s.Kind, err)
	}
	return nil
}

// Message returns the bytes that the signature covers.
func (s *Statement) Message(log Hash) []byte {
	e := s.excerpt()
	return e.message(log)
}

func (s *Statement) Code(c *Codec) {
	Byte(c, &s.Kind)
	s.codeClaim(c)
	if s.lists() {
		List(c, &s.Listed)
	}
	s.Signature.Code(c)
}

// wellFormed reports whether the statement can be encoded.
func (s *Statement) wellFormed() bool {
	return kindNames[s.Kind] != "" && (s.Kind != KindProposal || s.Header != nil)
}

func (s *Statement) lists() bool { return s.Kind == KindMatch || s.Kind == KindStop }

// codeClaim codes what the statement says, but for its list.
func (s *Statement) codeClaim(c *Codec) {
	s.By.Code(c)
	c.Bool(&s.Recalled)
	if s.Recalled {
		Uint64(c, &s.Recaller)
	}
	switch s.Kind {
	case KindProposal:
		Pointer(c, &s.Header)
	case KindVote:
		s.Tip.Code(c)
	case KindPromise, KindYield:
		s.Round.Code(c)
		s.Tip.Code(c)
	case KindMatch:
		s.Round.Code(c)
		s.Group.Code(c)
		s.Floor.Code(c)
	case KindStop:
		Uint64(c, &s.Round.Generation)
		s.Group.Code(c)
		s.Floor.Code(c)
	case KindReady:
		s.Round.Code(c)
	default:
		c.Reject("unknown kind of statement")
	}
}
