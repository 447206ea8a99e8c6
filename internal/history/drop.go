package history

import (
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// The rule: a file leaves the disk only if all its blocks are below KeepFrom, none is short of copies in the log, and the archiver lets each go.
// A drop reads nothing and waits for nothing. What the archiver does not let go yet is due again at the next look.

// drop frees the files below a height, as far as the rule allows. Pressed says that the disk is short of room.
// It reports whether the archiver has held some back.
func (h *History) drop(below ledger.Height, pressed bool) (withheld bool) {
	h.packs.MarkDue(below)
	var kept blockstore.Ranges
	if archiver := h.config.Archiver; archiver != nil {
		due := h.due(below)
		archiver.Observe(h.inventory(due))
		kept = due.Minus(archiver.MayDrop(due, pressed))
		withheld = len(kept) > 0
		kept = kept.Union(h.keptForMending())
	}
	if below > 1 {
		h.notePeersLack(below)
		_ = h.packs.DropDue(below, kept...) // each reports its own failure
		_ = h.store.Drop(below, kept...)
	}
	return withheld
}

// due returns the blocks that would leave the disk, whole or in part, with the files that are below a height.
func (h *History) due(below ledger.Height) blockstore.Ranges {
	due := h.store.Due(below)
	if n := len(due); n > 0 { // the block store then claims no lower outline, whichever file has it
		due = due.Union(h.store.Inventory().Held.Without(blockstore.Range{Low: due[n-1].High + 1, High: maxHeight}))
	}
	return due.Union(h.packs.Due()).Without(blockstore.Range{Low: below, High: maxHeight})
}

// keptForMending returns the blocks that a store may need from this node.
func (h *History) keptForMending() (kept blockstore.Ranges) {
	for _, run := range h.config.Status().Membership.ShortOfCopies().Union(h.config.Archiver.Doubted()) {
		run.High += ledger.MaxSpanBlocks // an upload runs on to the next certificate
		kept = kept.With(run)
	}
	return kept
}

func (h *History) inventory(due blockstore.Ranges) archive.Inventory {
	blocks := h.store.Inventory()
	return archive.Inventory{Held: blocks.Held, Whole: h.whole(), Proven: blocks.Proven, Copies: h.copies(), Due: due}
}

// copies returns the blocks of which this node has the outline, or may have a body that is due to be dropped.
func (h *History) copies() blockstore.Ranges { return h.store.Inventory().Held.Union(h.packs.Due()) }

// doubted returns the blocks whose entries are owed, and may be in no store.
func (h *History) doubted() blockstore.Ranges {
	doubted := h.config.Status().Membership.InNoStore()
	if h.config.Archiver != nil {
		return doubted.Union(h.config.Archiver.Doubted())
	}
	return doubted
}

// LacksLastCopies reports whether some block may be in no store, and is not whole here. A leaver may then have its last copy. It is cheap.
func (h *History) LacksLastCopies() bool { return h.Lacks(h.doubted()) }
