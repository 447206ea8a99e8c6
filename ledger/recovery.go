package ledger

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
)

// eraGenerations is more generations than any log will pass through one by
// one, so that a recovery outranks every branch, even one that is still growing
// out of sight.
const eraGenerations = 1_000_000_000

// Era counts the recoveries before the generation.
func (g Generation) Era() uint64 { return uint64(g) / eraGenerations }

// NextEra returns the first generation of the era after g's.
func (g Generation) NextEra() Generation { return Generation((g.Era() + 1) * eraGenerations) }

// A Recovery is the recovery key's word that the log goes on from Base in a new era, and
// gives up whatever else was committed. It is the last resort, after a fork or the loss of a quorum.
//
// It starts the matchmakers afresh, as genesis does. Within the new era the
// usual rules hold, so it cannot be used a second time to undo what the first
// use committed.
type Recovery struct {
	Base        Tip
	End         Position   // of the base: entries from here on are given up
	Generation  Generation // the first of the era
	Matchmakers Group      // that generation's: seats that have never signed
	Root        Key        // signs the era's enrolments and anchors
	Changes     Hash       // of the changes to the membership with which the era begins; only nodes read them
	Proof       []byte     // empty unless a fork was known: then an encoded [Proof], or a mere mark if there was none to carry
	Signature   Signature
}

// Era returns the era that the recovery begins.
func (r *Recovery) Era() uint64 { return r.Generation.Era() }

// Overrides reports whether the recovery gives up a block, which must be of an earlier era and lie beyond its base.
// A block that it does not override may still be of a branch that it gave up: see [Lineage.Diverge].
func (r *Recovery) Overrides(block Tip) bool {
	return block.Round.Generation < r.Generation &&
		(block.Height > r.Base.Height || r.Base.Round.Less(block.Round) || block.Height == r.Base.Height && block != r.Base)
}

// Sign returns the recovery, signed with the recovery key.
func (r Recovery) Sign(log Hash, key ed25519.PrivateKey) *Recovery {
	r.Signature = sign(key, r.message(log))
	return &r
}

// CheckRecovery requires a recovery that is signed, and begins an era above its base. It needs no charter.
func (l *Lineage) CheckRecovery(r *Recovery) error {
	if r.Generation%eraGenerations != 0 || r.Generation <= r.Base.Round.Generation {
		return fmt.Errorf("recovery: generation %d does not begin an era above the base", r.Generation)
	}
	err := cmp.Or(r.Matchmakers.Check(l.genesis.Policy.LeastMatchmakers), verify(l.genesis.Recovery, r.message(l.id), r.Signature))
	if err != nil {
		return fmt.Errorf("recovery: %w", err)
	}
	return nil
}

// AddRecovery verifies and keeps a recovery, and so learns its era's root key. [Lineage.Add] does so for those in charters.
func (l *Lineage) AddRecovery(r *Recovery) error {
	if err := l.CheckRecovery(r); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch known := l.recoveries[r.Era()]; {
	case known == nil:
		l.recoveries[r.Era()] = r
	case known.Root != r.Root:
		return fmt.Errorf("the recovery key has named two root keys for era %d", r.Era())
	}
	return nil
}

// Recovery returns the recovery that began an era, or nil.
func (l *Lineage) Recovery(era uint64) *Recovery {
	l.mu.RLock()
	r := l.recoveries[era]
	l.mu.RUnlock()
	if r == nil && l.trunk != nil {
		return l.trunk.Recovery(era)
	}
	return r
}

// Overrider returns the first recovery in force that gives up a committed block, or nil. Besides what [Recovery.Overrides] says,
// it finds a block on another branch below the base, if the lineage has the era's first charter and shows that much.
func (l *Lineage) Overrider(block *Header) *Recovery {
	for _, r := range l.Recoveries() {
		if r.Overrides(block.Tip()) {
			return r
		} else if block.Round.Generation >= r.Generation {
			continue
		}
		if base := l.baseOf(r); base != nil && l.Diverge(block, base) {
			return r
		}
	}
	return nil
}

// Heir returns the recovery by which the log left an era, or nil if no later era is known. A block of that era is in the log
// only if that recovery's base descends from it. [Lineage.Overrider] cannot show as much: the shorter branch of a fork within
// one round lies below the base, and only hashes tell it from the log. If the lineage lacks a recovery on the way, the next stands in.
func (l *Lineage) Heir(era uint64) *Recovery {
	latest := l.Latest()
	if latest <= era {
		return nil
	}
	for r := l.Recovery(latest); ; {
		from := r.Base.Round.Generation.Era()
		earlier := l.Recovery(from)
		if from <= era || earlier == nil {
			return r
		}
		r = earlier
	}
}

// LostFrom returns the position from which the branch of an overridden block is given up. It returns 0 and false if that
// may be anywhere: the block is of another branch than the base, or the lineage lacks the recovery that ended the block's era.
func (l *Lineage) LostFrom(block *Header) (_ Position, sure bool) {
	era := block.Round.Generation.Era()
	r, heir := l.Overrider(block), l.Heir(era)
	if r == nil || heir == nil || heir.Base.Round.Generation.Era() > era || len(r.Proof) > 0 || block.Height <= r.Base.Height {
		return 0, false
	}
	if base := l.baseOf(r); base != nil && l.Diverge(block, base) {
		return 0, false
	}
	return min(r.End, heir.End), true
}

// baseOf returns the header of a recovery's base, if the line of the highest charter passes through it.
func (l *Lineage) baseOf(r *Recovery) *Header {
	top := l.Highest()
	if base := l.Departure(&Header{Round: top.Round, Charter: top.Hash}, Round{Generation: r.Generation}); base != nil && base.Tip() == r.Base {
		return base
	}
	return nil
}

// Root returns the key that signs an era's enrolments and anchors: the one that its recovery names, or else that of genesis.
// Whoever has a charter of an era has its recovery.
func (l *Lineage) Root(era uint64) Key { return l.rootUnder(l.Recovery(era)) }

// Latest returns the latest era that is known.
func (l *Lineage) Latest() (era uint64) {
	for part := l; part != nil; part = part.trunk {
		part.mu.RLock()
		for known := range part.recoveries {
			if !l.toDisown(known) {
				era = max(era, known)
			}
		}
		part.mu.RUnlock()
	}
	return era
}

// LatestRoot returns the latest era's root key. It is for what belongs to no block, such as a node's word on itself.
func (l *Lineage) LatestRoot() Key { return l.Root(l.Latest()) }

func (l *Lineage) rootUnder(r *Recovery) Key {
	if r == nil {
		return l.genesis.Root
	}
	return r.Root
}

func (r *Recovery) message(log Hash) []byte {
	return message(kindRecovery, func(c *Codec) {
		log.Code(c)
		r.codeClaim(c)
	})
}

func (r *Recovery) codeClaim(c *Codec) {
	r.Base.Code(c)
	Uint64(c, &r.End)
	Uint64(c, &r.Generation)
	r.Matchmakers.Code(c)
	r.Root.Code(c)
	r.Changes.Code(c)
	c.Bytes(&r.Proof)
}

func (r *Recovery) Code(c *Codec) {
	r.codeClaim(c)
	r.Signature.Code(c)
}
