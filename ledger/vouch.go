package ledger

import (
	"crypto/ed25519"
	"fmt"
)

// A Vouch is an operator's word that one process of a node did not start from an old disk.
// It makes what that process recalls for one seat count as firm in opening one round. Every start
// draws a new incarnation, so a vouch that is saved up says nothing of a disk that is restored later.
// If it was wrong the operator answers for it, beside the node.
type Vouch struct {
	Operator  Enrolment
	Seat      Seat
	Recaller  Incarnation
	Round     Round
	Signature Signature
}

// vouched reports whether one of the vouches is for the seat and the process of a recalled statement.
func vouched(vouches []Vouch, s *Statement) bool {
	for i := range vouches {
		if vouches[i].isFor(s) {
			return true
		}
	}
	return false
}

func (v *Vouch) isFor(s *Statement) bool { return s.By == v.Seat && s.Recaller == v.Recaller }

// covers reports whether s is by the seat and the process that are vouched for, and could be one of its
// answers to the campaign for the vouch's round.
func (v *Vouch) covers(s *Statement) bool {
	if s.Kind == KindStop {
		return v.isFor(s) && s.Round.Generation < v.Round.Generation
	}
	return v.isFor(s) && (s.Kind == KindMatch || s.Kind == KindPromise) && s.Round == v.Round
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
		Uint64(c, &v.Recaller)
		v.Round.Code(c)
	})
}

func (v *Vouch) Code(c *Codec) {
	v.Operator.Code(c)
	v.Seat.Code(c)
	Uint64(c, &v.Recaller)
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
