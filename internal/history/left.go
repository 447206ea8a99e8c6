package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A declared gap may hold blocks that can still be read: from one disk, from several that each have some of the packs, or from a store.
// A reader that meets the gap is told of the first, so that it skips nothing which it could have had.
// That position is only a hint. It never lies above a block that the stores, or the nodes that answer, can give whole.

const (
	// remnantBlocks is how many heights one node's remnant covers.
	remnantBlocks = 1 << 10
	// remnantTimeout is how long the peers have to say what they hold. The read that failed has already waited for the silent.
	remnantTimeout = time.Second
	// maxLeftSteps bounds one search. It then names how far it has got, and the reader's next failure goes on from there.
	maxLeftSteps = 8
	// maxUnlinkedSteps bounds it where the blocks that it comes to cannot be linked, and so have no position.
	maxUnlinkedSteps = 64
)

// A remnant is what one node holds of some blocks that have entries. It says nothing of those above Through.
type remnant struct {
	Through ledger.Height
	Blocks  []heldBlock // in order, and only those of which the node has a pack
}

// A heldBlock lists, by their places in a block, the packs that a node lacks.
type heldBlock struct {
	Height ledger.Height
	Lacks  []uint64
}

func (s *remnant) Code(c *ledger.Codec) {
	ledger.Uint64(c, &s.Through)
	ledger.Each(c, &s.Blocks, func(b *heldBlock) {
		ledger.Uint64(c, &b.Height)
		ledger.Each(c, &b.Lacks, func(i *uint64) { ledger.Uint64(c, i) })
	})
}

// ownRemnant returns this disk's remnant of some heights, from the first that it holds. It ends with the first block that is whole here.
// A scoped node needs only the entries that it is owed, so it counts any block whose outline it has.
func (h *History) ownRemnant(heights blockstore.Range) *remnant {
	held := h.store.Inventory().Held.Common(blockstore.Ranges{}.With(heights))
	if len(held) == 0 {
		return &remnant{Through: heights.High}
	}
	run := held[0].Bottom(remnantBlocks)
	s := &remnant{Through: run.High}
	for height := run.Low; height <= run.High; height++ {
		b, err := h.store.ReadBlock(height)
		if err != nil || b.Count == 0 {
			continue
		}
		var lacks []uint64
		for i := range b.Packs {
			if l := &b.Packs[i]; !h.scoped() && l.Taken() > 0 && l.Body == nil && !h.packs.Has(&l.PackHeader) {
				lacks = append(lacks, uint64(i)) //nolint:gosec // not negative
			}
		}
		if len(lacks) < len(b.Packs) {
			s.Blocks = append(s.Blocks, heldBlock{height, lacks})
		}
		if len(lacks) == 0 {
			s.Through = height
			break
		}
	}
	return s
}

// remnantWithArchive is ownRemnant, and counts the first block that the archive has as whole. A scoped node is given this, since it cannot list the archive.
func (h *History) remnantWithArchive(ctx context.Context, heights blockstore.Range) (*remnant, error) {
	s := h.ownRemnant(heights)
	archived, err := h.firstArchived(ctx, blockstore.Range{Low: heights.Low, High: s.Through})
	if archived > 0 {
		s.Blocks = append(slices.DeleteFunc(s.Blocks, func(b heldBlock) bool { return b.Height >= archived }), heldBlock{Height: archived})
		s.Through = archived
	}
	return s, err
}

// firstArchived returns the first of some blocks with which an object of bodies begins, or 0.
func (h *History) firstArchived(ctx context.Context, heights blockstore.Range) (ledger.Height, error) {
	if h.archive == nil {
		return 0, nil
	}
	first, err := h.archive.BodiesFrom(ctx, heights.Low)
	if archive.Lacks(err) || err == nil && !heights.Has(first) {
		return 0, nil
	}
	return first, err
}

// askRemnants asks all of some peers at once, and returns the remnants of those that answer in time.
func (h *History) askRemnants(ctx context.Context, peers []ledger.Key, heights blockstore.Range) (map[ledger.Key]*remnant, error) {
	id, answers := h.peers.expect()
	defer h.peers.forget(id)
	frame := ledger.Append(ledger.Marshal(&envelope{askRemnant, id}), &request{Heights: heights})
	for _, peer := range peers {
		h.config.Send(peer, frame)
	}
	timer := time.NewTimer(remnantTimeout)
	defer timer.Stop()
	remnants := map[ledger.Key]*remnant{}
	for awaited := slices.Clone(peers); len(awaited) > 0; {
		a, err := awaitAnswer(ctx, timer, answers, awaited)
		if a == nil {
			return remnants, err
		}
		awaited = slices.DeleteFunc(awaited, func(k ledger.Key) bool { return k == a.from })
		if s := new(remnant); a.found && ledger.Unmarshal(a.body, s) == nil && s.Through >= heights.Low {
			remnants[a.from] = s
		}
	}
	return remnants, nil
}

// firstWhole returns the first of some blocks of which the remnants together have every pack. Failing that, it returns the first that one of them is silent on.
func firstWhole(heights blockstore.Range, remnants []*remnant) (_ ledger.Height, whole bool) {
	lacked := map[ledger.Height][]uint64{} // by every remnant that has some of the block
	for _, s := range remnants {
		heights.High = min(heights.High, s.Through)
		for _, b := range s.Blocks[:min(len(s.Blocks), remnantBlocks)] {
			if others, held := lacked[b.Height]; held {
				lacked[b.Height] = slices.DeleteFunc(others, func(i uint64) bool { _, too := slices.BinarySearch(b.Lacks, i); return !too })
			} else {
				lacked[b.Height] = slices.Clone(b.Lacks)
			}
		}
	}
	first := heights.High + 1
	for height, lacks := range lacked {
		if len(lacks) == 0 && heights.Has(height) {
			first = min(first, height)
		}
	}
	return first, heights.Has(first)
}

// FirstLeft returns the first position in a gap, at or after one, from which a read is worth trying. It returns 0 if there is none.
// Above is a block that is known to come before that position's, or 0.
func (h *History) FirstLeft(ctx context.Context, gone *GoneError, above ledger.Height, from ledger.Position) (ledger.Position, error) {
	rest := blockstore.Range{Low: max(gone.Blocks.Low, above+1), High: gone.Blocks.High}
	if above == 0 {
		rest.Low = h.firstFrom(ctx, rest, from)
	}
	peers := h.whomToAsk()
	for step := 0; rest.Len() > 0 && step < maxUnlinkedSteps; step++ {
		own, err := h.remnantWithArchive(ctx, rest)
		if err != nil {
			return 0, fmt.Errorf("%v have been given up, and the archive cannot say now what is left of them: %w", gone.Blocks, err)
		}
		theirs, err := h.askRemnants(ctx, peers, blockstore.Range{Low: rest.Low, High: own.Through})
		if err != nil {
			return 0, err
		}
		remnants := []*remnant{own}
		peers = peers[:0]
		for peer, s := range theirs {
			peers, remnants = append(peers, peer), append(remnants, s)
		}
		height, whole := firstWhole(rest, remnants)
		if last := step >= maxLeftSteps; rest.Has(height) && (whole || last) {
			header, err := h.committed(ctx, height)
			switch {
			case err != nil || header.First < from:
			case header.First >= gone.First:
				return 0, nil
			case last || h.scoped() || h.givesBlock(ctx, height):
				return header.First, nil
			default: // a peer whose claim is not borne out is asked no more
				peers = slices.DeleteFunc(peers, func(peer ledger.Key) bool { return theirs[peer].isWhole(height) })
			}
			height++
		}
		rest.Low = height
	}
	return 0, ctx.Err()
}

// isWhole reports whether a remnant claims all of a block.
func (s *remnant) isWhole(height ledger.Height) bool {
	return slices.ContainsFunc(s.Blocks, func(b heldBlock) bool { return b.Height == height && len(b.Lacks) == 0 })
}

// givesBlock reports whether a block can be read, or has failed for another reason than the want of a copy.
func (h *History) givesBlock(ctx context.Context, height ledger.Height) bool {
	_, err := h.Read(ctx, height, 1)
	return !errors.As(err, new(*GoneError))
}

// firstFrom returns one of some blocks, such that all before it begin before a position. It is the highest, unless headers are lost.
func (h *History) firstFrom(ctx context.Context, heights blockstore.Range, from ledger.Position) ledger.Height {
	for heights.Len() > 0 {
		middle := heights.Low + (heights.High-heights.Low)/2
		if header, err := h.committed(ctx, middle); err == nil && header.First < from {
			heights.Low = middle + 1
		} else {
			heights.High = middle - 1
		}
	}
	return heights.Low
}
