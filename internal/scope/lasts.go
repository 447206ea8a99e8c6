package scope

import (
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Lasts reports whether a hospital's entry of the given time still grants it a block's entries on the same key.
func Lasts(since uint64, block *ledger.Header, scopes *state.Scopes) bool {
	return since >= horizon(block, scopes)
}
