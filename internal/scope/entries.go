package scope

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// Entries is a scoped node's store of the entries that its hospital is owed. It is safe for concurrent use.
//
// The packs that the node has signed are in its own pack store. Of any other pack it keeps an excerpt, in a second pack store.
// No answer rests on what is stored: a reader names the positions that the rule gives, and gets each entry or an error.
type Entries struct {
	config   Config
	patients *Patients
	own      *packstore.Store
	excerpts *packstore.Store
	outlines func() disk.Ranges // the heights that this disk has, and is to keep
	fetcher  fetcher
	prover   pack.Prover

	gone disk.Ranges // the declared gaps that the sweep has met; only it uses this

	walkedFrom atomic.Uint64                 // the live walk has yet to finish with the blocks from this height
	stored     atomic.Pointer[chan struct{}] // closed and replaced when that moves, or a batch of excerpts is stored
	stuck      atomic.Pointer[error]
}

// walkWithin is how long a reader leaves it to the live walk to bring an entry.
const walkWithin = time.Second

// An excerpt is the owed entries of one pack. It is stored in place of the pack's body:
//
//	version (1) | a list of [pack.Proved]
type excerpt struct {
	version uint8
	entries []pack.Proved
}

func (x *excerpt) Code(c *ledger.Codec) {
	ledger.Byte(c, &x.version)
	if x.version != formatVersion {
		c.Reject("unknown version")
	}
	ledger.List(c, &x.entries)
}

// NewEntries does no I/O. The caller opens and closes both stores, and sees to their retention.
func NewEntries(patients *Patients, own, excerpts *packstore.Store, outlines func() disk.Ranges) *Entries {
	e := &Entries{config: patients.config, patients: patients, own: own, excerpts: excerpts, outlines: outlines}
	e.fetcher = fetcher{config: &e.config, outlines: outlines, avoided: map[ledger.Key]time.Time{}}
	e.stored.Store(new(make(chan struct{})))
	return e
}

// A want is some positions of one pack.
type want struct {
	block     *ledger.Block
	listing   *ledger.Listing
	positions []ledger.Position
	got       []pack.Proved // for the first of the positions
}

func (w *want) met() bool { return len(w.got) == len(w.positions) }

// wantsOf divides a block's ascending positions by pack.
func wantsOf(b *ledger.Block, positions []ledger.Position) (wants []*want, _ error) {
	places, err := pack.Places(b, positions)
	for i, at := range places {
		if i == 0 || at.Listing != places[i-1].Listing {
			wants = append(wants, &want{block: b, listing: &b.Packs[at.Listing]})
		}
		w := wants[len(wants)-1]
		w.positions = append(w.positions, positions[i])
	}
	return wants, err
}

// Read returns the entries at some ascending positions of committed blocks. The hospital must be owed them all.
// They come from this disk, or else from other nodes. If one cannot be had, Read returns those before it, and an error.
func (e *Entries) Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) (proved []pack.Proved, _ error) {
	var wants []*want
	for _, b := range blocks {
		n, _ := slices.BinarySearch(positions, b.End())
		more, err := wantsOf(b, positions[:n])
		if err != nil {
			return nil, err
		}
		wants, positions = append(wants, more...), positions[n:]
	}
	if len(positions) > 0 {
		return nil, fmt.Errorf("position %d is in none of the blocks", positions[0])
	}
	err := e.fetcher.fetch(ctx, e.awaitLocal(ctx, slices.Clone(wants)), func([]*want) {})
	for _, w := range wants {
		proved = append(proved, w.got...)
		if gone, ok := errors.AsType[*history.GoneError](err); ok && !w.met() && !gone.Blocks.Has(w.block.Height) {
			return proved, fmt.Errorf("this node has yet to get the entry at position %d", w.positions[len(w.got)])
		} else if !w.met() {
			return proved, e.lack(w, err)
		}
	}
	return proved, nil
}

// awaitLocal meets what wants it can from this disk, and returns the others.
// Unless the read is hurried, it waits for those that the live walk is about to bring.
func (e *Entries) awaitLocal(ctx context.Context, wants []*want) []*want {
	var late <-chan time.Time
	for {
		stored := *e.stored.Load()
		walkedFrom := ledger.Height(e.walkedFrom.Load())
		for len(wants) > 0 && e.readLocal(wants[0]) {
			wants = wants[1:]
		}
		if len(wants) > 0 && walkedFrom != 0 && wants[0].block.Height >= walkedFrom && !follow.IsHurried(ctx) {
			if late == nil {
				late = time.After(walkWithin)
			}
			select {
			case <-stored:
				continue
			case <-late:
			case <-ctx.Done():
			}
		}
		return slices.DeleteFunc(wants, e.readLocal)
	}
}

// readLocal reports whether this disk has met a want. A store reports its own failures, and other nodes have the entries.
func (e *Entries) readLocal(w *want) bool {
	if e.signed(w.listing) {
		if got, err := e.prover.ProveFrom(w.block, w.positions, e.own.Body); err == nil {
			w.got = got
			return true
		}
	}
	var x excerpt
	body, err := e.excerpts.Body(&w.listing.PackHeader)
	if err != nil || ledger.Unmarshal(body, &x) != nil {
		return false
	}
	got := slices.DeleteFunc(x.entries, func(p pack.Proved) bool {
		_, wanted := slices.BinarySearch(w.positions, p.Position)
		return !wanted
	})
	if len(got) == len(w.positions) {
		w.got = got
	}
	return w.met()
}

func (e *Entries) signed(l *ledger.Listing) bool { return l.Signer.Key == e.config.Self.Key }

func (e *Entries) announce() { close(*e.stored.Swap(new(make(chan struct{})))) }

// Problem says why the node has long lacked some entries that it is owed, if it has.
func (e *Entries) Problem() error {
	if err := e.stuck.Load(); err != nil {
		return *err
	}
	return nil
}

// Mendable reports whether the node has a [Entries.Problem], other than a hole in the sets that no node can fill.
func (e *Entries) Mendable() bool {
	problem := e.Problem()
	if !errors.Is(problem, ErrIncomplete) {
		return problem != nil
	}
	v := e.patients.view.Load()
	if v.high == 0 {
		return true
	}
	coming, silent := v.shortfall(v.holeBelow(v.high))
	return coming || len(silent) > 0
}
