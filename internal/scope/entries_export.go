package scope

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// unjudgedFor is for how long an export does without sets of patients that have failed to answer, since each question waits for them.
const unjudgedFor = time.Minute

// An Exporter copies what a scoped node has of its hospital's entries to the store of a light node. It asks no other node.
type Exporter struct {
	*Entries
	To  *chartstore.Store
	Log ledger.Hash

	unjudgedAt time.Time
}

// Export copies those of a span's first blocks that the store does not have complete.
func (x *Exporter) Export(ctx context.Context, span *ledger.Span, most int) error {
	had := x.To.Coverage().Complete
	var page *chartstore.Page
	var complete bool
	size := 0
	flush := func() (err error) {
		if page != nil {
			err = x.To.Import(x.Log, page, complete)
		}
		page, size = nil, 0
		return err
	}
	for i, b := range span.Blocks[:min(most, len(span.Blocks))] {
		var proved []pack.Proved
		var all bool
		if !had.Has(b.Height) {
			proved, all = x.onDiskOf(ctx, b)
		}
		if had.Has(b.Height) || all != complete || size > putBytes || page != nil && page.Blocks >= sweepBlocks {
			if err := flush(); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if had.Has(b.Height) {
			continue
		} else if page == nil {
			page, complete = &chartstore.Page{Commit: span.Commit(i)}, all
		}
		receipts, err := pack.Receipts(b, ledger.Commit{}, proved) // the store takes the page's commit
		if err != nil {
			return err
		}
		page.Blocks, page.Receipts = page.Blocks+1, append(page.Receipts, receipts...)
		for j := range proved {
			size += len(proved[j].Entry)
		}
	}
	return flush()
}

// onDiskOf returns the owed entries that this disk has of a block, and whether those are all.
func (x *Exporter) onDiskOf(ctx context.Context, b *ledger.Block) (proved []pack.Proved, all bool) {
	if time.Since(x.unjudgedAt) > unjudgedFor {
		if owed, err := x.patients.Owed(ctx, x.config.Self.Hospital, b, positionsOf(b)); err == nil {
			wants, _ := wantsOf(b, owed) // they are the block's
			for _, w := range wants {
				x.readLocal(w)
				proved = append(proved, w.got...)
			}
			return proved, len(proved) == len(owed)
		}
		x.unjudgedAt = time.Now()
	}
	return x.marked(b)
}

// marked is onDiskOf by the mark that the walk left, when the sets could still say what the block owes.
func (x *Exporter) marked(b *ledger.Block) (proved []pack.Proved, all bool) {
	all = true
	first, positions := 0, positionsOf(b)
	for i := range b.Packs {
		l := &b.Packs[i]
		w := &want{block: b, listing: l, positions: positions[first:][:l.Taken()]}
		first += len(w.positions)
		switch {
		case len(w.positions) == 0:
		case x.signed(l):
			all = x.readLocal(w) && all
		case !x.excerpts.Lacks(packstore.KeyOf(&l.PackHeader)):
			var held excerpt
			body, err := x.excerpts.Body(&l.PackHeader)
			if err == nil && ledger.Unmarshal(body, &held) == nil {
				w.got = slices.DeleteFunc(held.entries, func(p pack.Proved) bool { return !slices.Contains(w.positions, p.Position) })
			}
			if _, err := pack.CheckProved(b, w.got); err != nil || len(w.got) == 0 {
				w.got, all = nil, false
			}
		}
		proved = append(proved, w.got...)
	}
	return proved, all && x.excerpts.Whole().Has(b.Height)
}
