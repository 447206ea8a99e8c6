package index

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// altered is a source whose pages are changed, and that counts them.
type altered struct {
	Source
	alter func(*api.CopyIndexResponse)
	pages atomic.Int64
}

func (s *altered) CopyIndex(ctx context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	page, err := s.Source.CopyIndex(ctx, req)
	if err == nil {
		s.alter(page)
		s.pages.Add(1)
	}
	return page, err
}

// sourceOf returns a whole index of a log, whose blocks then cannot be read.
func sourceOf(t *testing.T, l *fakeLog) running {
	old := start(t, l, Config{})
	old.knows("a", 0)
	l.set(func() { l.held = l.log.Head().Height + 1 })
	return old
}

func from(sources ...Source) Config { return Config{Sources: func() []Source { return sources }} }

// changeRows alters each record's rows.
func changeRows(change func([]row) []row) func(*api.CopyIndexResponse) {
	return func(page *api.CopyIndexResponse) {
		for i := range page.Keys {
			l, rows, _ := rowsOf(page.Keys[i], page.Values[i], 0, noEnd)
			page.Keys[i], page.Values[i] = l.record(change(rows))
		}
	}
}

var lies = map[string]func(*api.CopyIndexResponse){
	"no rows":           func(page *api.CopyIndexResponse) { page.Keys, page.Values = nil, nil },
	"a row left out":    changeRows(func(rows []row) []row { return rows[min(1, len(rows)-1):] }),
	"another key":       changeRows(func(rows []row) []row { rows[0].key[15]++; return rows }),
	"another height":    changeRows(func(rows []row) []row { rows[len(rows)-1].Height++; return rows }),
	"a page for ever":   func(page *api.CopyIndexResponse) { page.Keys, page.Values, page.Next = nil, nil, []byte{0} },
	"a part of a range": func(page *api.CopyIndexResponse) { page.From++ },
}

// isIncomplete requires that a lookup of "a" from the start fails.
func (r running) isIncomplete() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), 100*time.Millisecond)
	defer cancel()
	if hits, from, err := r.Find(ctx, pack.HashKey("a"), 0, r.log.mark(), 1<<20); !errors.Is(err, ErrNotReady) {
		r.t.Fatalf("it calls %d entries the whole history from %d (%v)", len(hits), from, err)
	}
}

func TestANewNodeUsesNoFalseCopy(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLog(1).grow(20)
			liar := &altered{Source: sourceOf(t, l), alter: lie}
			x := start(t, l, from(liar))
			eventually(t, "it has tried the copy, and then the log", func() bool { return liar.pages.Load() > 0 && x.Problem() != nil })
			x.isIncomplete()
			l.set(func() { l.held = 0 })
			x.knows("a", 0)
		})
	}
}

func TestAFalseCopyGivesWayToATrueOneThoughTheOutlinesAreDiscarded(t *testing.T) {
	t.Parallel()
	l := newLog(1).grow(20)
	old := sourceOf(t, l)
	l.set(func() { l.gone = l.log.Head().Height })
	liar := &altered{Source: old, alter: lies["a row left out"]}
	slower := sourceFunc(func(ctx context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
		if liar.pages.Load() == 0 {
			return nil, ErrNotReady
		}
		return old.CopyIndex(ctx, req)
	})
	start(t, l, from(liar, slower)).knows("a", 0)
}

func TestRowsFromBeforeTheSwitchAreNotCopied(t *testing.T) {
	t.Parallel()
	l := newLogAt(ledger.Protocol8, 1).grow(5)
	switched := l.mark().Position
	x := start(t, l, from(sourceOf(t, l.switchTo9().grow(5))))
	eventually(t, "it has copied what it can check", func() bool {
		from, _ := x.Covered()
		return from == switched && x.Problem() != nil
	})
	x.isIncomplete()
	l.set(func() { l.held = 0 })
	x.knows("a", 0)
}

func TestNoDigestIsCopied(t *testing.T) {
	t.Parallel()
	l := newLog(1).addNumbered(100)
	config := digesting(ledgertest.Writer.Origin, false)
	old := start(t, l, config)
	old.hasBriefs(ownDigest)
	l.set(func() { l.held = l.log.Head().Height + 1 })
	config = digesting(ledgertest.Writer.Origin, false)
	config.Sources = from(old).Sources
	x := start(t, l, config)
	x.Briefs(0, nil)
	eventually(t, "it has tried to read the log", func() bool { return x.digests.Problem() != nil })
	if briefs := x.Briefs(0, l.everyPosition()); len(briefs) > 0 {
		t.Errorf("it has %d digests on another node's word", len(briefs))
	}
	l.set(func() { l.held = 0 })
	x.hasBriefs(ownDigest)
}

func TestAnUncheckedCopyOfAnEarlierReleaseIsBuiltAgain(t *testing.T) {
	t.Parallel()
	l, config := newLog(1).grow(3), Config{fs: cmpOrMem(nil)}
	x := start(t, l, config)
	x.knows("a", 0)
	flush(t, x.table)
	key := pack.HashKey("a")
	check(t, x.table.db.DeleteRange(byBucket.appendKey(nil, &key, 0), byKey.appendKey(nil, &key, 0), pebble.NoSync))
	check(t, x.table.db.Set([]byte{claimPrefix, 0, 0, 0, 0, 0, 0, 0, 12}, []byte("a claim"), pebble.NoSync))
	flush(t, x.table)
	x.stop()
	start(t, l, config).knows("a", 0)
}

// A key is so busy that the log ends a stretch within one of the table's.
func TestAStretchThatEndedEarlyIsCopiedByItself(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	rows := make([]row, stretch.MaxPartRows*11/10)
	for i := range rows {
		rows[i] = row{pack.KeyHash{0: byte(i % 50 / 49), 15: byte(i % 3)}, Hit{ledger.Position(i), ledger.Height(i / 900)}}
	}
	l, end := newLog(1).grow(1), ledger.Position(len(rows))
	old, f := feederWith(t, l, rows, 0, end), feederWith(t, l, rows, end-10, end)
	f.config.Sources = from(old).Sources
	check(t, f.copyDown(t.Context(), f.progress.Load()))
	if f.coverage.From == 0 {
		t.Fatal("the log has only one stretch")
	}
	check(t, f.copyDown(t.Context(), f.progress.Load()))
	for _, key := range []pack.KeyHash{rows[0].key, rows[49].key} {
		want, _, _ := old.table.find(key, 0, noEnd, len(rows))
		if got, _, err := f.table.find(key, 0, noEnd, len(rows)); err != nil || len(got) == 0 || !slices.Equal(got, want) {
			t.Errorf("a key has %d rows (%v), want %d", len(got), err, len(want))
		}
	}
}

func TestACopyWhoseRowsAreOutOfPlaceIsRefused(t *testing.T) {
	for name, records := range map[string][][]ledger.Position{
		"beyond the range": {{12, 20}}, "before it": {{9, 12}}, "out of order": {{15, 12, 16}}, "overlapping": {{15}, {12, 16}},
	} {
		in := newIntake(stretch.Stretch{From: 10, End: 20})
		var err error
		for _, positions := range records {
			var rows []row
			for _, p := range positions {
				rows = append(rows, row{pack.HashKey("a"), Hit{p, 1}})
			}
			_, _, err = in.add(byBucket.record(rows))
		}
		if !errors.Is(err, errMalformed) {
			t.Errorf("rows that are %s got %v", name, err)
		}
	}
}
