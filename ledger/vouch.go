package ledger

import (
	"crypto/ed25519"
	"fmt"
)

// A Vouch is an operator's word that the disk behind a seat is not an old one.
// It makes the seat's recalled statements count as firm in opening one round.
// If it was wrong the operator answers for it, beside the node.
type Vouch struct {
	Operator  Enrolment
	Seat      Seat
	Round     Round
	Signature Signature
}

// vouched reports whether one of the vouches is for the seat.
func vouched(vouches []Vouch, seat Seat) bool {
	for i := range vouches {
		if vouches[i].Seat == seat {
			return true
		}
	}
	return false
}

// covers reports whether s is by the seat that is vouched for, and could be one of its
// answers to the campaign for the vouch's round.
func (v *Vouch) covers(s *Statement) bool {
	if s.Kind == KindStop {
		return s.By == v.Seat && s.Round.Generation < v.Round.Generation
	}
	return s.By == v.Seat && (s.Kind == KindMatch || s.Kind == KindPromise) && s.Round == v.Round
}

// Sign returns the vouch, signed with the operator's key.
func (v Vouch) Sign(log Hash, operator ed25519.PrivateKey) Vouch {
	v.Signature = sign(operator, v.message(log))
	return v
}

func (v *Vouch) message(log Hash) []byte {
	return message(kindVouch, func(c *Codec) {
		log.Code(c)
		v.Seat.Code(c)
		v.Round.Code(c)
	})
}

func (v *Vouch) Code(c *Codec) {
	v.Operator.Code(c)
	v.Seat.Code(c)
	v.Round.Code(c)
	v.Signature.Code(c)
}

// CheckVouch requires an enrolled operator's vouch for the given round.
func (l *Lineage) CheckVouch(v *Vouch, round Round) error {
	if v.Round != round {
		return fmt.Errorf("the vouch is for round %v, not %v", v.Round, round)
	}
	return l.checkVouch(v, l.Root(round.Generation.Era()))
}

func (l *Lineage) checkVouch(v *Vouch, root Key) error {
	if err := v.Operator.Verify(root, RoleOperator); err != nil {
		return err
	}
	return verify(v.Operator.Key, v.message(l.id), v.Signature)
}
