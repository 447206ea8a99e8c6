package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

func TestANewIndexIsCopiedWhileNoOldBlockCanBeRead(t *testing.T) {
	t.Parallel()
	l := newLog(1).addNumbered(100).addNumbered(100)
	for p := range l.mark().Position {
		l.keys["a"] = append(l.keys["a"], p)
	}
	old := start(t, l, digesting(ledgertest.Writer.Origin, false))
	old.knows("a", 0)
	old.hasBriefs(ownDigest)
	l.set(func() { l.held = l.log.Head().Height + 1 })

	config := digesting(ledgertest.Writer.Origin, false)
	config.Sources = func() []Source { return []Source{New(Config{}), old} }
	x := start(t, l, config)
	x.knows("a", 0)
	x.stop()
	config.Sources = nil
	start(t, l.grow(1), config).knows("a", 0)
}

type sourceFunc func(context.Context, *api.CopyIndexRequest) (*api.CopyIndexResponse, error)

func (f sourceFunc) CopyIndex(ctx context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	return f(ctx, req)
}

// feederWith returns an index that is not running, whose table has some rows and covers them from a position.
func feederWith(t *testing.T, l *fakeLog, rows []row, from, end ledger.Position) *feeder {
	committed := new(stretch.Commitment)
	committed.Add(&ledger.Header{Count: uint64(end)}, func(into []stretch.Row) []stretch.Row {
		for i := range rows {
			into = append(into, rows[i].committed())
		}
		return into
	})
	x := New(Config{Dir: "index", Log: l, fs: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler), Commitment: func() *stretch.Commitment { return committed }})
	table, err := openTable(x.config.fs, "index")
	check(t, err)
	t.Cleanup(table.close)
	x.use(table)
	head := l.log.Head()
	c := coverage{From: from, End: end, Height: head.Height, Tip: head.Hash()}
	check(t, table.write(slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.Position < from }), c, c))
	x.publish(c, 0)
	return &feeder{Index: x, table: table, coverage: c}
}

// The rows span two stretches, the upper takes several pages, and the new index begins in the middle of the source's records.
func TestACopyAddsEachRowOnceThoughItIsCutShort(t *testing.T) {
	t.Parallel()
	const count, first = 60_000, 1<<stretchBits - 1000
	var rows []row
	want := map[pack.KeyHash][]Hit{}
	for i := range count {
		r := row{pack.HashKey(fmt.Sprint(i % 25_000 * min(i%10, 1))), Hit{ledger.Position(first + i), ledger.Height(i / 7)}}
		rows = append(rows, r)
		want[r.key] = append(want[r.key], r.Hit)
	}
	l := newLog(1).grow(1)
	old, f := feederWith(t, l, rows, 0, first+count), feederWith(t, l, rows, first+count-3000, first+count)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dying := sourceFunc(func(ctx context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
		if req.Next != nil {
			cancel()
			return nil, context.Canceled
		}
		return old.CopyIndex(ctx, req)
	})
	f.config.Sources = func() []Source { return []Source{dying} }
	if err := f.copyDown(ctx, f.progress.Load()); !errors.Is(err, context.Canceled) || f.coverage.From != first+count-3000 {
		t.Fatalf("a copy that is cut short covers %+v (%v)", f.coverage, err)
	}
	f.config.Sources = func() []Source { return []Source{old} }
	for f.coverage.From > 0 {
		check(t, f.copyDown(t.Context(), f.progress.Load()))
	}
	for i := 0; i < count; i += 37 {
		key := rows[i].key
		if got, _, err := f.table.find(key, 0, noEnd, count); err != nil || !slices.Equal(got, want[key]) {
			t.Fatalf("the key of row %d is at %v (%v), want %v", i, got, err, want[key])
		}
	}
}

func TestNoIndexIsCopiedFromAnotherBranch(t *testing.T) {
	t.Parallel()
	ours, theirs := newLog(1), newLog(1)
	ours.add("a")
	theirs.add("b")
	f := feederWith(t, ours, nil, 1, 1)
	other := feederWith(t, theirs, nil, 0, 1)
	f.config.Sources = func() []Source { return []Source{other} }
	if err := f.copyDown(t.Context(), f.progress.Load()); !errors.Is(err, errNoSource) {
		t.Errorf("it covers %+v (%v)", f.coverage, err)
	}
}

func TestAnIndexThatIsLongInBuildingSaysHowFarItSees(t *testing.T) {
	t.Parallel()
	l := newLog(1).grow(5)
	l.held = l.log.Head().Height + 1
	began := l.mark().Position
	x := start(t, l, Config{})
	eventually(t, "it has tried to read back", func() bool { return x.Problem() != nil })
	l.grow(1)
	x.overdue.Store(true)
	hits, from, err := x.Find(t.Context(), pack.HashKey("b"), x.SoFar(), l.mark(), 9)
	if err != nil || from != began || len(hits) != 1 {
		t.Errorf("b is at %v, complete from %d (%v); want once, from %d", hits, from, err, began)
	}
	if position, lost := x.advance(pack.HashKey("c"), ledger.Mark{Position: began - 1}); position != began-1 || lost {
		t.Errorf("a mark from before its reach became %d, %v", position, lost)
	}
}
