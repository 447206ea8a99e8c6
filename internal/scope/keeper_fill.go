package scope

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/priority"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// putBytes is how much of the entries goes into the store at once.
	putBytes = 1 << 20
	// The sweep rests this many times as long as it works.
	sweepRest = 2
	// A sweep that finds no source for any hole tries again after a time that doubles up to this.
	slowestSweep = 30 * time.Second
	// Entries that are older than the period leave the disk at least this much of the log's time at once.
	expiryMillis = uint64(time.Hour / time.Millisecond)
)

var (
	errOffChain = errors.New("the store's tip is not on this node's chain")
	errNoRoom   = errors.New("the disk is short of room")
)

// A stocker adds to one open store: new blocks as they are committed, and older ones from this disk or from other nodes.
type stocker struct {
	*Keeper
	store  *chartstore.Store
	config *Config

	next atomic.Uint64 // follow has yet to finish with the blocks from this height, and leaves the lower ones to the sweep
}

// follow adds the new blocks. Any that it cannot read are left to the sweep.
func (f *stocker) follow(ctx context.Context) {
	priority.Live.Loop(f.Bulk.Lowered, func() bool {
		head, moved := f.config.Head()
		if err := f.attach(ctx, head); err != nil {
			return await.Sleep(ctx, pace.SlowestRetry)
		}
		next := ledger.Height(f.next.Load())
		if next == 0 || next > head.Height || head.Height > next+maxBehindBlocks {
			next = head.Height + 1
		}
		_, through := f.Arrived()
		if due := (disk.Range{Low: next, High: min(through, head.Height)}); due.Len() > 0 {
			_ = f.fill(ctx, due) // the sweep tries again
			next = due.High + 1
		}
		f.next.Store(uint64(next))
		if next > head.Height {
			select {
			case <-moved:
			case <-ctx.Done():
			}
		}
		return await.Sleep(ctx, await.Aligned(followEvery))
	})
}

// attach makes the head the store's tip. If the head does not descend from the old tip, attach first drops the blocks that are not on its chain.
func (f *stocker) attach(ctx context.Context, head *ledger.Header) (err error) {
	f.attaching.Lock()
	defer f.attaching.Unlock()
	tip := &f.store.Coverage().Tip
	kept := tip.Height
	switch newEra := head.Round.Generation.Era() > tip.Round.Generation.Era(); {
	case *head == *tip:
		return nil
	case head.Height < tip.Height && !newEra: // the node has lost its last blocks, and gets them again
		return errOffChain
	case tip.Height > 0 && (head.Height < tip.Height || !f.Chain.Holds(tip.Height, tip.Hash())):
		if kept, err = f.lastOnChain(ctx, head); err != nil {
			return err
		}
	}
	if !f.Chain.Holds(head.Height, head.Hash()) { // so the chain has not changed under those tests
		return errOffChain
	}
	if kept < tip.Height {
		f.next.Store(0)
	}
	return f.store.Attach(f.Lineage.ID(), head, kept)
}

// lastOnChain returns the highest block in the store that is shown to be an ancestor of the head.
func (f *stocker) lastOnChain(ctx context.Context, head *ledger.Header) (ledger.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	return f.store.Last(func(stored *ledger.Header) (bool, error) {
		if stored.Height > head.Height {
			return false, nil
		}
		own, err := f.config.Log.Header(ctx, stored.Height)
		if isGone(err) {
			return false, nil
		}
		return err == nil && *own == *stored, err
	})
}

// put adds blocks that were read, at or below a tip, after the store had that tip. If the node's chain still has the tip, it has them too.
func (f *stocker) put(tip *ledger.Header, blocks []chartstore.Block, whole disk.Range) error {
	f.attaching.Lock()
	defer f.attaching.Unlock()
	if f.Excess(0) > 0 {
		return errNoRoom
	} else if whole.High > tip.Height || tip.Height > f.store.Coverage().Tip.Height || !f.Chain.Holds(tip.Height, tip.Hash()) {
		return errOffChain
	}
	return f.store.Put(blocks, whole)
}

// fill reads some blocks from the log, and adds what the hospital is owed of them.
func (f *stocker) fill(ctx context.Context, heights disk.Range) error {
	if f.Excess(0) > 0 {
		return errNoRoom
	}
	for tip := &f.store.Coverage().Tip; heights.Len() > 0; {
		blocks, err := f.readOwed(ctx, heights)
		if len(blocks) > 0 {
			err = errors.Join(err, f.put(tip, blocks, heights.Bottom(len(blocks))))
		}
		if err != nil {
			return err
		}
		heights.Low += ledger.Height(len(blocks))
	}
	return nil
}

// readOwed returns the first of some blocks, with about putBytes of entries. With an error, it returns those before the block that failed.
func (f *stocker) readOwed(ctx context.Context, heights disk.Range) (blocks []chartstore.Block, _ error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	span, err := f.config.Log.Outlines(ctx, heights.Low, putBytes/8)
	if err != nil {
		return nil, err
	}
	for i, size := 0, 0; i < min(len(span.Blocks), heights.Len()) && size < putBytes; i++ {
		b := span.Blocks[i]
		kept := chartstore.Block{Header: b.Header}
		owed, err := f.patients.Owed(ctx, f.config.Self.Hospital, b, positionsOf(b))
		if err == nil && len(owed) > 0 {
			kept.Receipts, err = f.receiptsOf(ctx, b, owed)
		}
		if err != nil {
			return blocks, fmt.Errorf("block %d: %w", b.Height, err)
		}
		for j := range kept.Receipts {
			size += len(kept.Receipts[j].Entry.Payload)
		}
		blocks = append(blocks, kept)
	}
	return blocks, nil
}

// receiptsOf proves those of a block's owed entries that have keys. No lookup can ask for the others.
func (f *stocker) receiptsOf(ctx context.Context, b *ledger.Block, owed []ledger.Position) ([]ledger.Receipt, error) {
	keys, err := f.patients.keys.of(b)
	if err != nil {
		return nil, err
	}
	owed = slices.DeleteFunc(owed, func(p ledger.Position) bool { return !keys[p-b.First].present })
	if len(owed) == 0 {
		return nil, nil
	}
	shortest, err := f.config.Log.Outlines(ctx, b.Height, 1) // a longer span's commit would have every later header in it
	if err != nil {
		return nil, err
	}
	proved, err := f.Prove(ctx, b, owed)
	if err != nil {
		return nil, err
	}
	return pack.Receipts(b, shortest.Commit(0), proved)
}

// sweep fills the holes below the new blocks, from the top down.
func (f *stocker) sweep(ctx context.Context) {
	backoff := pace.NewBackoff(followEvery, slowestSweep)
	for rest := followEvery; await.Sleep(ctx, rest); {
		began := time.Now()
		holes := f.holes()
		switch {
		case len(holes) == 0 || f.Excess(0) > 0:
			rest = await.Aligned(pace.SlowestRetry)
			backoff = pace.NewBackoff(followEvery, slowestSweep)
		case f.fillFromDisk(ctx, holes) || f.copyAny(ctx, holes) || f.readBack(ctx, holes):
			rest = min(sweepRest*time.Since(began), pace.SlowestRetry)
			backoff = pace.NewBackoff(followEvery, slowestSweep)
		default:
			rest = backoff.Next()
		}
	}
}

// holes returns the blocks that are left to the sweep. Those below the lowest that is kept wait for room.
func (f *stocker) holes() disk.Ranges {
	c := f.store.Coverage()
	low := max(c.Floor, 1)
	if !f.Roomy(f.Use().Bytes) {
		first := f.store.First()
		if first == nil {
			return nil
		}
		low = max(low, first.Height)
	}
	gaps, _ := f.Chain.GivenUp()
	return c.Whole.Union(gaps).Holes(disk.Range{Low: low, High: min(max(ledger.Height(f.next.Load()), 1)-1, c.Tip.Height)})
}

// fillFromDisk takes one step, and reports whether it has added anything. So do copyAny and readBack.
func (f *stocker) fillFromDisk(ctx context.Context, holes disk.Ranges) bool {
	held, _ := f.Arrived()
	for _, hole := range slices.Backward(holes) {
		if here := held.Within(hole); len(here) > 0 {
			return f.fill(ctx, here[len(here)-1].Top(sweepBlocks)) == nil
		}
	}
	return false
}

func (f *stocker) readBack(ctx context.Context, holes disk.Ranges) bool {
	hole := holes[len(holes)-1]
	above := f.store.Header(hole.High + 1)
	if above == nil {
		above = &f.store.Coverage().Tip
	}
	if !f.ReadsBack(above.First) {
		shed := holes.Within(f.store.Coverage().Shed)
		if len(shed) == 0 {
			return false
		}
		hole = shed[len(shed)-1]
	}
	return f.fill(ctx, hole.Top(sweepBlocks)) == nil
}

// tend drops the entries that have had their time or that the disk has no room for, and bounds what a power loss undoes.
func (f *stocker) tend(ctx context.Context) {
	flushedAt := time.Now()
	for await.Sleep(ctx, await.Aligned(pace.SlowestRetry)) {
		_, floor := f.Chain.GivenUp()
		_ = f.store.DropBelow(max(floor, f.expiredBelow())) // a failure ends the store
		if excess := f.Excess(f.store.Bytes()); excess > 0 {
			_ = f.store.Shed(f.store.FloorToFree(excess))
		}
		use := KeeperUse{Bytes: f.store.Bytes(), Backlog: f.store.Backlog()}
		if whole := f.store.Coverage().Whole; len(whole) > 0 {
			use.Whole = whole[len(whole)-1]
		}
		f.use.Store(&use)
		if use.Backlog > 0 && time.Since(flushedAt) > saveEvery {
			f.store.Flush()
			flushedAt = time.Now()
		}
	}
}

// expiredBelow returns the height below which blocks are older than the scope's period. It returns 0 until some are older by expiryMillis.
func (f *stocker) expiredBelow() ledger.Height {
	since := horizon(&f.store.Coverage().Tip, &f.config.Membership().Scopes)
	if first := f.store.First(); first == nil || first.Time+expiryMillis >= since {
		return 0
	}
	last, _ := f.store.Last(func(h *ledger.Header) (bool, error) { return h.Time < since, nil }) // a failure ends the store
	return last + 1
}
