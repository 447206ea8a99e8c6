package stores

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A ghost is what no node knows: which faults each block has borne. The design promises that a block survives
//
//   - one strike, with `copies` of two, even if every node's copy goes too. A strike is a store's loss of the block, or the false word of two hospitals;
//   - any strike, while a node that has seen the log record the block as short keeps its disk;
//   - any strike before a node reads it back, until the log lists its stores.
//
// A block can bear a strike again once the last has been made good. The faults keep within that, by the promise and not by where
// the copies happen to be. So a machine that leaves a block with fewer copies than it should is not spared.
//
// A store's struck is the blocks that a strike has taken from it, and that it has not been given again.
// Its unrecorded is those that were struck before the log had them there, so that a true report of them may be on its way.
// A node's pinned is the blocks that it held when its view of the log last had them as short. Its read is those that it has ever read back.
type ghost struct {
	spent   ranges.Ranges // blocks that are promised no survival of another strike
	liedOf  ranges.Ranges // those of them whose only strike is the word of two hospitals
	objects ledger.Height // the objects other than segments have been stored up to this height

	leastCopies int // the fewest that the log has ever required
}

// judge checks the invariant. It also makes the best move that the limits allow, so that no run need wait for it to be drawn.
func (w *World) judge() {
	membership := w.log.membership
	if copies := min(membership.CopiesNeeded(), len(membership.Stores)); copies > 0 {
		w.ghost.leastCopies = min(cmp.Or(w.ghost.leastCopies, copies), copies)
	}
	if w.Sealed {
		w.judgeKeys()
	}
	if !membership.HasArchive() {
		return
	}
	owed := membership.Trimmed()
	var once, twice, recordedOnce, recordedTwice, struck, objects, feigned ranges.Ranges
	for _, record := range membership.ListedStores() {
		s := w.store(record.Name)
		once, twice = once.Union(s.sound), twice.Union(once.Common(s.sound))
		if both := s.sound.Common(record.Has); !record.Leaving() && record.Marker == s.marker {
			recordedOnce, recordedTwice = recordedOnce.Union(both), recordedTwice.Union(recordedOnce.Common(both))
		}
		onTheirWord := record.Has.Common(s.struck).Common(w.ghost.liedOf)
		if again := onTheirWord.Common(feigned); len(again) > 0 {
			w.fail("a last copy is at risk: two hospitals have vouched for %v in two stores", again)
		}
		feigned = feigned.Union(onTheirWord)
		struck, objects = struck.Union(s.struck), objects.Union(s.objects)
	}
	if membership.CopiesNeeded() == 1 {
		w.ghost.spent = span(1, w.log.height)
	} else {
		w.ghost.spent = w.ghost.spent.Minus(recordedTwice.Minus(struck))
	}
	w.ghost.liedOf = w.ghost.liedOf.Common(w.ghost.spent)

	lost := owed.Minus(once)
	for _, n := range w.nodes {
		if !n.liar {
			lost = lost.Minus(n.held)
		}
		if dropped := n.pinned.Minus(n.held); len(dropped) > 0 {
			w.fail("a last copy is at risk: %s has dropped %v, which it knew to be short of copies", n.name, dropped)
		}
	}
	if len(lost) > 0 {
		w.fail("the last copy is lost of %v", lost)
	} else if single := owed.Minus(w.ghost.spent).Minus(twice); len(single) > 0 {
		w.fail("a last copy is at risk: one strike would lose %v", single)
	} else if gone := span(1, w.ghost.objects).Minus(objects); len(gone) > 0 {
		w.fail("the last copy is lost of the objects %v", gone)
	}
}

// strikable returns the blocks that a store may lose now.
func (w *World) strikable(s *store) ranges.Ranges {
	membership := w.log.membership
	allowed := span(1, w.log.height).Minus(w.ghost.spent)
	if membership.CopiesNeeded() == 1 {
		allowed = nil
	}
	var recorded, doubtful ranges.Ranges // of the other stores' strikes
	for _, other := range w.used() {
		if record := membership.Store(other.name); other != s && record != nil {
			recorded = recorded.Union(other.struck.Common(record.Damaged))
			doubtful = doubtful.Union(other.struck.Minus(record.Damaged)).Union(other.unrecorded)
		}
	}
	for _, n := range w.nodes {
		switch {
		case n.liar || n.gone || n.view != membership:
		case membership.ReadsBack() && n.now >= n.pressedUntil+faultsFor/2: // it has read back only what has come due
			allowed = allowed.Union(n.held.Minus(n.due()))
		case !membership.ReadsBack():
			allowed = allowed.Union(n.pinned.Common(recorded).Minus(doubtful))
		}
	}
	return allowed
}

// strike notes that a store has lost some blocks, or is falsely said to have them.
func (w *World) strike(s *store, blocks ranges.Ranges) {
	w.ghost.spent = w.ghost.spent.Union(blocks)
	s.struck, s.unrecorded = s.struck.Union(blocks), s.unrecorded.Union(blocks)
	if record := w.log.membership.Store(s.name); record != nil {
		s.unrecorded = s.unrecorded.Minus(blocks.Common(record.Has))
	}
}

// replace gives a store other contents, and reports whether the limits allow that.
func (w *World) replace(s *store, next contents) bool {
	blocks, objects := s.sound.Minus(next.sound), s.objects.Minus(next.objects)
	for _, other := range w.used() {
		if other != s && w.open(other) {
			objects = objects.Minus(other.objects)
		}
	}
	if len(objects) > 0 || len(blocks.Minus(w.log.membership.Custody.Lost).Minus(w.strikable(s))) > 0 {
		return false
	}
	s.contents, s.struck = next, s.struck.Minus(next.sound)
	w.strike(s, blocks)
	w.ghost.liedOf = w.ghost.liedOf.Minus(blocks)
	w.judge()
	return true
}

// unsound reports whether some strike has yet to be made good.
func (w *World) unsound() bool {
	return slices.ContainsFunc(w.used(), func(s *store) bool { return len(s.struck.Minus(w.log.membership.Custody.Lost)) > 0 })
}

// unstored returns the blocks of which a node has a copy, and of which the stores could come to have none.
func (w *World) unstored(n *node) ranges.Ranges {
	blocks := n.held.Common(w.ghost.spent).Minus(w.log.membership.Custody.Lost)
	for _, s := range w.used() {
		if record := w.log.membership.Store(s.name); record != nil && record.Marker == s.marker {
			blocks = blocks.Minus(s.sound.Common(record.Has))
		}
	}
	return blocks
}

// mayRelease holds a release back where it would be a fault beyond the limits: no store has some of the leaver's blocks,
// and the log does not know that. Where the log does know, or the leaver must read back, it is for the machines to refuse.
func (l *log) mayRelease(leaver *node) bool {
	membership := l.membership
	return membership.ReadsBack() || len(l.unstored(leaver).Common(membership.Trimmed()).Minus(membership.InNoStore())) == 0
}
