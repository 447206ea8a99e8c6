package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// copyOf returns a new index that can read no old block, and its settings. Its source's pages pass through alter.
func copyOf(t *testing.T, alter func(digests bool, page *api.CopyIndexResponse)) (running, Config) {
	l := newLog(1).addNumbered(100).addNumbered(100)
	for p := range l.mark().Position {
		l.keys["a"] = append(l.keys["a"], p)
	}
	old := start(t, l, digesting(ledgertest.Writer.Origin, false))
	old.knows("a", 0)
	old.hasBriefs(ownDigest)
	l.set(func() { l.held = l.log.Head().Height + 1 })
	source := sourceFunc(func(ctx context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
		page, err := old.CopyIndex(ctx, req)
		if err == nil {
			alter(req.Digests, page)
		}
		return page, err
	})
	config := digesting(ledgertest.Writer.Origin, false)
	config.Sources = func() []Source { return []Source{source} }
	return start(t, l, config), config
}

func leaveOutRows(digests bool, page *api.CopyIndexResponse) {
	if !digests {
		page.Keys, page.Values = nil, nil
	}
}

func (r running) count(key string) int {
	hits, _, err := r.Find(r.t.Context(), pack.HashKey(key), 0, r.log.mark(), 1<<20)
	check(r.t, err)
	return len(hits)
}

func (x *Index) isChecked() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.table == nil {
		return false
	}
	c, err := x.table.claimBelow(noEnd)
	return c == nil && err == nil
}

func TestKnownBugANewNodeUsesACopiedIndexBeforeItHasCheckedIt(t *testing.T) {
	t.Parallel()
	x, _ := copyOf(t, leaveOutRows)
	var broken error
	if count := x.count("a"); count < 200 {
		broken = fmt.Errorf("it calls %d entries of 200 the whole history", count)
	}
	knownbug.Expect(t, broken, "the whole history")
}

func TestAFalseCopyIsBuiltAgainFromTheLogEvenAfterARestart(t *testing.T) {
	t.Parallel()
	x, config := copyOf(t, leaveOutRows)
	x.count("a")
	x.stop()
	x.log.set(func() { x.log.held = 0 })
	x = start(t, x.log, config)
	eventually(t, "the index is true", func() bool { return x.count("a") > 0 })
	x.knows("a", 0)
	if !x.wasMisled() || !x.digests.wasMisled() {
		t.Error("it would copy again")
	}
}

func TestAFalseDigestIsMended(t *testing.T) {
	t.Parallel()
	x, _ := copyOf(t, func(digests bool, page *api.CopyIndexResponse) {
		for i := 0; digests && i < len(page.Values); i++ {
			page.Values[i] = bytes.ReplaceAll(page.Values[i], []byte("123"), []byte("bad"))
		}
	})
	says := func(digest string) func() bool {
		return func() bool {
			briefs := x.Briefs(0, []Hit{{Position: 123}})
			return len(briefs) == 1 && string(briefs[0].Digest) == digest
		}
	}
	eventually(t, "the lie is copied", says("bad"))
	x.log.set(func() { x.log.held = 0 })
	eventually(t, "the lie is mended", says("123"))
	x.hasBriefs(ownDigest)
}

func TestATrueCopyIsKept(t *testing.T) {
	t.Parallel()
	for _, gone := range []ledger.Height{0, 3} {
		x, _ := copyOf(t, func(bool, *api.CopyIndexResponse) {})
		x.knows("a", 0)
		x.hasBriefs(ownDigest)
		x.log.set(func() { x.log.held, x.log.gone = 0, gone })
		eventually(t, "the copy is checked", func() bool { return x.isChecked() && x.digests.isChecked() })
		x.knows("a", 0)
		x.hasBriefs(ownDigest)
		if x.wasMisled() {
			t.Error("it took the copy for false")
		}
	}
}

func TestACopyMayLackMilestonesButNoEntry(t *testing.T) {
	l := newLog(1).addNumbered(40).addNumbered(40)
	truth, err := New(Config{Log: l}).readRange(t.Context(), 0, 80)
	check(t, err)
	isMet := func(lacks func(row) bool) bool {
		var c claim
		for _, r := range slices.DeleteFunc(slices.Clone(truth.rows), lacks) {
			c.Sum += c.hash(&r)
		}
		return c.isMetBy(truth)
	}
	a := pack.HashKey("a")
	if !isMet(func(r row) bool { return r.key != a && r.Position < 40 }) {
		t.Error("a table that 0161e2d began is taken for false")
	}
	if isMet(func(r row) bool { return r.key == a && r.Position == 39 }) {
		t.Error("a table that lacks an entry is taken for true")
	}
}

func TestACopyWhoseRowsAreOutOfPlaceIsRefused(t *testing.T) {
	for name, records := range map[string][][]ledger.Position{
		"beyond the range": {{12, 20}}, "before it": {{9, 12}}, "out of order": {{15, 12, 16}}, "overlapping": {{15}, {12, 16}},
	} {
		in := newIntake(10, 20, false)
		var err error
		for _, positions := range records {
			var rows []row
			for _, p := range positions {
				rows = append(rows, row{pack.HashKey("a"), Hit{p, 1}})
			}
			err = in.add(byBucket.record(rows))
		}
		if !errors.Is(err, errMalformed) {
			t.Errorf("rows that are %s got %v", name, err)
		}
	}
}
