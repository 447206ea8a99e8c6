package scope

import (
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Walked returns the last block whose entries the live walk has finished with.
func (e *Entries) Walked() ledger.Height { return ledger.Height(max(e.walkedFrom.Load(), 1) - 1) }

// OnDisk returns the entries at some ascending positions of one pack, or nil unless this disk has them all. It asks no other node.
func (e *Entries) OnDisk(b *ledger.Block, l *ledger.Listing, positions []ledger.Position) []pack.Proved {
	w := &want{block: b, listing: l, positions: positions}
	if !e.readLocal(w) {
		return nil
	}
	return w.got
}
