package scope

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

const (
	// The live walk takes the new blocks together this often. Each batch costs a call to every origin that has an owed entry in it.
	batchEvery = 100 * time.Millisecond
	// A batch that takes longer than batchWithin is left to the sweep, so a bounded number are under way.
	batchWithin = 2 * time.Second
	// The pack store syncs within half a second what nobody waits for.
	syncedAfter = time.Second

	// The sweep fills holes from the top down, so many blocks at a time, and then rests as long as that took.
	sweepBlocks = 256
)

// Run fetches what the hospital is owed of each block whose outline is here, until ctx ends.
func (e *Entries) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var settled atomic.Uint64 // the live walk will mark no block up to this height as whole
	tasks.Go(func() { e.sweep(ctx, &settled) })

	var fetched <-chan struct{} // by the batch before
	for next := ledger.Height(0); ctx.Err() == nil; {
		head, moved := e.config.Head()
		if next == 0 || head.Height > next+maxBehindBlocks {
			next = head.Height + 1
			e.walkedFrom.Store(uint64(next))
			settled.Store(uint64(head.Height))
		}
		if head.Height < next {
			select {
			case <-moved:
			case <-ctx.Done():
			}
			continue
		}
		began := time.Now()
		b, err := e.plan(ctx, disk.Range{Low: next, High: head.Height})
		if err != nil { // the sweep tries again, and says what is wrong
			next = 0
			continue
		}
		next = b.heights.High + 1
		before, done := fetched, make(chan struct{})
		fetched = done
		tasks.Go(func() {
			_ = e.fetch(ctx, b, batchWithin)
			if before != nil {
				<-before
			}
			raise(&e.walkedFrom, b.heights.High+1)
			e.announce()
			close(done)
			await.Sleep(ctx, syncedAfter)
			e.mark(b)
			raise(&settled, b.heights.High)
		})
		if next > head.Height {
			await.Sleep(ctx, batchEvery-time.Since(began))
		}
	}
}

func raise(height *atomic.Uint64, to ledger.Height) {
	for old := height.Load(); old < uint64(to) && !height.CompareAndSwap(old, uint64(to)); {
		old = height.Load()
	}
}

// A batch is what must be stored of some consecutive blocks.
type batch struct {
	heights disk.Range
	parts   []*ledger.Block // of each block, the listings that need an excerpt
	wants   []*want         // for those that are not here
}

// plan works out what is owed of one or more blocks, from the first of some heights.
func (e *Entries) plan(ctx context.Context, heights disk.Range) (*batch, error) {
	span, err := e.patients.outlines(ctx, heights.Low, batchWithin)
	if err != nil {
		return nil, err
	}
	b := &batch{heights: heights.Bottom(len(span.Blocks))}
	for _, block := range span.Blocks[:b.heights.Len()] {
		owed, err := e.patients.Owed(ctx, e.config.Self.Hospital, block, positionsOf(block))
		if err != nil {
			return nil, err
		}
		wants, err := wantsOf(block, owed)
		if err != nil {
			return nil, err
		}
		part := &ledger.Block{Proposal: block.Proposal}
		for _, w := range wants {
			key := packstore.KeyOf(&w.listing.PackHeader)
			if e.signed(w.listing) && e.own.Holds(key) {
				continue
			}
			part.Packs = append(part.Packs, ledger.Listing{Pack: ledger.Pack{PackHeader: w.listing.PackHeader}})
			if !e.excerpts.Holds(key) {
				b.wants = append(b.wants, w)
			}
		}
		e.excerpts.Listed(part)
		b.parts = append(b.parts, part)
	}
	return b, nil
}

// fetch stores each of a batch's excerpts as it comes.
func (e *Entries) fetch(ctx context.Context, b *batch, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	wants := b.wants
	b.wants = nil
	defer e.announce()
	return e.fetcher.fetch(ctx, wants, func(met []*want) {
		for _, w := range met {
			e.excerpts.Put(&ledger.Pack{PackHeader: w.listing.PackHeader, Body: ledger.Marshal(&excerpt{formatVersion, w.got})}, nil)
		}
	})
}

// mark records those of a batch's blocks whose excerpts are all synced.
func (e *Entries) mark(b *batch) {
	for _, part := range b.parts {
		e.excerpts.MarkWhole(part)
	}
}

// sweep fetches what the live walk has not: the blocks from before a start, and those that no source would give at the time.
func (e *Entries) sweep(ctx context.Context, settled *atomic.Uint64) {
	for soundAt := time.Now(); await.Sleep(ctx, pace.SlowestRetry); {
		failure := e.patients.Whole()
		for _, held := range slices.Backward(e.outlines()) {
			held.High = min(held.High, ledger.Height(settled.Load()))
			for _, hole := range slices.Backward(e.excerpts.Whole().Union(e.gone).Holes(held)) {
				if err := e.fillHole(ctx, hole); err != nil {
					failure = err
				}
			}
		}
		if failure == nil {
			soundAt = time.Now()
			e.stuck.Store(nil)
		} else if time.Since(soundAt) > follow.StuckAfter && e.stuck.Swap(&failure) == nil && ctx.Err() == nil {
			e.config.Logger.Warn("this node is incomplete, and its readers wait or go elsewhere", "why", failure)
		}
	}
}

// fillHole works from the top down, and stops at a failure.
func (e *Entries) fillHole(ctx context.Context, hole disk.Range) error {
	var marks sync.WaitGroup
	defer marks.Wait()
	for hole.Len() > 0 && ctx.Err() == nil {
		step := hole.Top(sweepBlocks)
		hole.High = step.Low - 1
		began := time.Now()
		for step.Len() > 0 && e.outlines().Has(step.Low) { // retention may have passed them meanwhile
			b, err := e.plan(ctx, step)
			if err == nil {
				err = e.fetch(ctx, b, archive.ReadTimeout)
				marks.Go(func() {
					await.Sleep(ctx, syncedAfter)
					e.mark(b)
				})
			}
			if gone, ok := errors.AsType[*history.GoneError](err); ok { // nobody owes those, and each asking has full nodes search the stores
				e.gone = e.gone.With(gone.Blocks)
				step.Low, hole.High = max(step.Low, gone.Blocks.High)+1, min(hole.High, gone.Blocks.Low-1)
				continue
			} else if err != nil {
				return fmt.Errorf("it lacks its patients' entries in %v: %w", step, err)
			}
			step.Low = b.heights.High + 1
		}
		await.Sleep(ctx, time.Since(began))
	}
	return nil
}
