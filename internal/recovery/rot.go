package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/givenup"
	"example.com/kestrel/ledger"
)

// readsAtOnce keeps a disk busy, since each read waits for the disk itself.
const readsAtOnce = 16

// examined is what a reading of a node's own folder has found. The plan may have been made from a copy, with other rot or none.
type examined struct {
	dir      string
	rotten   blockstore.Ranges // claimed, and not sound
	salvaged bool              // it has blocks that its node could not read, and that a copy of it will have
	unkept   givenup.Blocks

	evidenceFrom ledger.Height // the lowest header that the folder owes at the base
	mayShare     bool          // false while the log can go back to a program that would write over shared files
}

// examine reads back some heights of a folder that has yet to be recovered, and changes nothing.
func (p *Plan) examine(genesis *ledger.Genesis, dir string, heights blockstore.Range) (own examined, _ error) {
	own.dir = dir
	f, err := openExisting(dir, genesis.ID())
	if errors.Is(err, blockstore.ErrNoData) {
		return own, nil
	} else if err != nil {
		return own, err
	}
	defer f.Close() // what could not be read counts as rotten
	if f.era >= p.Era() {
		return own, nil
	}
	if own.unkept, err = p.unkept(genesis, f); err != nil {
		return own, err
	}
	claimed := f.whole(heights)
	sound, err := f.readBack(context.Background(), heights)
	own.rotten = without(claimed, sound)
	own.salvaged = f.Salvaged()
	return own, err
}

// unsound returns those of the heights that [folder.readBack] does not.
func (f *folder) unsound(heights blockstore.Ranges) (blockstore.Ranges, error) {
	sound, err := f.readBack(context.Background(), heights...)
	return without(heights, sound), err
}

func without(heights, others blockstore.Ranges) blockstore.Ranges {
	for _, run := range others {
		heights = heights.Without(run)
	}
	return heights
}

func within(heights, others blockstore.Ranges) blockstore.Ranges {
	return without(heights, without(heights, others))
}

// readBack returns the heights of which the folder has the outline and every body, and if it is open for writing any certificate. A catalog cannot tell
// rot, so it reads them all. Both stores stop claiming what has rotted, and will then take another copy.
func (f *folder) readBack(ctx context.Context, heights ...blockstore.Range) (blockstore.Ranges, error) {
	return f.readBackBy(ctx, func(b *ledger.Block) bool { return withBodies(b, f).Whole() }, heights)
}

// readShared is readBack for blocks whose bodies may be in any of the survivors, since each acceptor keeps only its share.
// It also returns the other folders that had to give some.
func (x *index) readShared(ctx context.Context, f *folder, heights blockstore.Ranges) (blockstore.Ranges, map[*folder]bool, error) {
	var mu sync.Mutex
	lenders := map[*folder]bool{}
	sound, err := f.readBackBy(ctx, func(b *ledger.Block) bool {
		b = withBodies(b, f)
		var lent []*folder
		for _, other := range x.allFolders() {
			if other == f || b.Whole() {
				continue
			}
			filled := withBodies(b, other)
			if !slices.EqualFunc(b.Packs, filled.Packs, func(was, is ledger.Listing) bool { return len(was.Body) == len(is.Body) }) {
				lent = append(lent, other)
			}
			b = filled
		}
		mu.Lock()
		defer mu.Unlock()
		for _, other := range lent {
			lenders[other] = true
		}
		return b.Whole()
	}, heights)
	return sound, lenders, err
}

func (f *folder) readBackBy(ctx context.Context, whole func(*ledger.Block) bool, heights blockstore.Ranges) (sound blockstore.Ranges, _ error) {
	var wanted blockstore.Ranges
	for _, held := range f.Inventory().Held {
		for _, within := range heights {
			wanted = wanted.With(held.Overlap(within))
		}
	}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, rest := range wanted {
		for ; rest.Len() > 0 && ctx.Err() == nil; rest.Low += readBlocks {
			part := rest.Bottom(readBlocks)
			reads.Go(func() error {
				runs, err := f.readPart(part, whole)
				mu.Lock()
				defer mu.Unlock()
				for _, run := range runs {
					sound = sound.With(run)
				}
				return err
			})
		}
	}
	err := errors.Join(reads.Wait(), ctx.Err())
	return sound, err
}

func (f *folder) readPart(heights blockstore.Range, whole func(*ledger.Block) bool) (sound blockstore.Ranges, _ error) {
	for h := heights.Low; h <= heights.High; {
		blocks, err := f.readToCertificate(h)
		if errors.Is(err, blockstore.ErrMissing) {
			h++
			continue
		} else if err != nil {
			return nil, err
		}
		for _, b := range blocks {
			if heights.Has(h) && whole(b) {
				sound = sound.With(blockstore.Range{Low: h, High: h})
			}
			h++
		}
	}
	return sound, nil
}

// readToCertificate reads from a block to the nearest certificate, or only that block if a hole comes first.
func (f *folder) readToCertificate(from ledger.Height) ([]*ledger.Block, error) {
	span, err := f.ReadBy(blockstore.AsStored, from, 1)
	if err == nil {
		return span.Blocks, nil
	} else if !errors.Is(err, blockstore.ErrMissing) {
		return nil, err
	}
	b, err := f.ReadBlock(from)
	return []*ledger.Block{b}, err
}
