package state

import (
	"crypto/sha256"

	"example.com/kestrel/ledger"
)

// HashChanges returns the hash under which a recovery signs the changes that begin its era.
func HashChanges(changes []Change) ledger.Hash {
	return sha256.Sum256(ledger.Marshal((*changeList)(&changes)))
}

// beginsEra reports whether the block is the first after a recovery's base.
func (at Place) beginsEra() bool {
	return at.Charter != nil && at.Charter.Recovery != nil && at.Height == at.Charter.Base.Height+1
}

type changeList []Change

func (l *changeList) Code(c *ledger.Codec) { ledger.List(c, (*[]Change)(l)) }
