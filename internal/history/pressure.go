package history

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/space"
	"example.com/kestrel/ledger"
)

// A node that is short of room drops its oldest cache, whatever its retention says, unless that has no limit.
// Pressure only makes more files due. Whether they may go is still for the rule in drop.go.

// A squeeze is how far a lack of room has cut the node's retention. Only retain uses it.
type squeeze struct {
	below   ledger.Height // it only rises, so that the node does not copy again what it had no room for
	waiting bool          // some files that are due have yet to be read back
}

// press cuts the retention by enough of the oldest segments to make up a deficit, but never from KeepFrom up.
// If those turn out to be kept, the deficit lasts, and the next call takes the next segments.
func (s *squeeze) press(deficit int64, level headroom.Level, extents []disk.Extent, keepFrom ledger.Height) {
	if deficit == 0 || s.waiting && level < headroom.Full {
		return
	}
	slices.SortFunc(extents, func(a, b disk.Extent) int { return cmp.Compare(a.High, b.High) })
	below := keepFrom
	for _, e := range extents {
		if e.High >= s.below {
			deficit -= int64(e.Bytes) //nolint:gosec // the size of a file
		}
		if deficit <= 0 {
			below = min(e.High+1, keepFrom)
			break
		}
	}
	s.below = max(s.below, below)
}

// extents describes the segments that hold bodies or excerpts.
func (h *History) extents() []disk.Extent {
	if h.scoped() {
		return append(h.packs.Extents(), h.config.Excerpts.Extents()...)
	}
	return h.packs.Extents()
}

// freeSpares deletes the files that the stores keep for reuse. A failure is theirs to report.
func (h *History) freeSpares() {
	_ = h.store.FreeSpares()
	_ = h.packs.FreeSpares()
	if h.scoped() {
		_ = h.config.Excerpts.FreeSpares()
	}
}

// noteUse works out Use.
func (h *History) noteUse(extents []disk.Extent, keepFrom ledger.Height) {
	use := space.Use{Held: h.store.Bytes(extents...)}
	for _, e := range extents {
		if h.limited() && e.High < keepFrom {
			use.Cache += int64(e.Bytes) //nolint:gosec // the size of a file
		}
	}
	h.use.Store(&use)
}

// Use returns how many bytes the node lately held, and how many of those were a cache. It is cheap.
func (h *History) Use() space.Use {
	if use := h.use.Load(); use != nil {
		return *use
	}
	return space.Use{}
}
