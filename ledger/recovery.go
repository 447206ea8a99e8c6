package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

// eraGenerations is more generations than any log will pass through one by
// one, so that a recovery outranks every branch, even one that is still growing
// out of sight.
const eraGenerations = 1_000_000_000

// Era counts the recoveries before the generation.
func (g Generation) Era() uint64 { return uint64(g) / eraGenerations }

// NextEra returns the generation for a recovery from a fork at or below g.
func (g Generation) NextEra() Generation { return Generation((g.Era() + 1) * eraGenerations) }

// A Recovery is the root key's word that, after a proven fork, the log goes on
// from Base and gives up whatever else was committed.
//
// It starts the matchmakers afresh, as genesis does. Within the new era the
// usual rules hold, so it cannot be used a second time to undo what the first
// use committed.
type Recovery struct {
	Base        Tip
	Generation  Generation // the first of an era
	Matchmakers Group      // that generation's: seats that have never signed
	Proof       Proof
	Signature   Signature
}

// Sign returns the recovery, signed with the root key.
func (r Recovery) Sign(log Hash, root ed25519.PrivateKey) *Recovery {
	r.Signature = sign(root, r.message(log))
	return &r
}

// CheckRecovery requires a recovery that is signed, holds a proof, and begins
// an era above its base. It needs no charter.
func (l *Lineage) CheckRecovery(r *Recovery) error {
	if r.Generation%eraGenerations != 0 || r.Generation <= r.Base.Round.Generation {
		return fmt.Errorf("recovery: generation %d does not begin an era above the base", r.Generation)
	}
	// The proof comes first: only a sound one can be encoded.
	err := errors.Join(l.CheckProof(&r.Proof), r.Matchmakers.Check(l.genesis.Policy.LeastMatchmakers))
	if err == nil {
		err = verify(l.genesis.Root, r.message(l.id), r.Signature)
	}
	if err != nil {
		return fmt.Errorf("recovery: %w", err)
	}
	return nil
}

func (r *Recovery) message(log Hash) []byte {
	return message(kindRecovery, func(c *Codec) {
		log.Code(c)
		r.codeClaim(c)
	})
}

func (r *Recovery) codeClaim(c *Codec) {
	r.Base.Code(c)
	Uint64(c, &r.Generation)
	r.Matchmakers.Code(c)
	r.Proof.Code(c)
}

func (r *Recovery) Code(c *Codec) {
	r.codeClaim(c)
	r.Signature.Code(c)
}
