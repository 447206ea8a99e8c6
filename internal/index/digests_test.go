package index

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// ReadSome leaves out every body that is not needed.
func (l *fakeLog) ReadSome(ctx context.Context, from ledger.Height, bytes int, needed archive.Choice) (*ledger.Span, error) {
	span, err := l.Outlines(ctx, from, bytes)
	if err != nil {
		return nil, err
	}
	some := new(ledger.Span)
	for _, whole := range span.Blocks {
		b := *whole
		b.Packs = slices.Clone(b.Packs)
		for i := range b.Packs {
			if !needed(&b.Packs[i], b.First) {
				b.Packs[i].Body = nil
			}
		}
		some.Blocks = append(some.Blocks, &b)
	}
	return some, nil
}

// addNumbered commits a block of entries whose payloads are their positions. After each comes one that is skipped.
func (l *fakeLog) addNumbered(count int) *fakeLog {
	l.set(func() {
		var entries []ledger.Entry
		head := l.log.Head()
		for i := range 2 * count {
			l.sequence++
			e := ledgertest.Entry(l.sequence, fmt.Sprint(int(head.End())+i/2))
			e.Key = "a"
			if i%2 == 1 {
				e.Payload, e.Condition = []byte("skipped"), &ledger.Mark{}
			}
			entries = append(entries, e)
		}
		l.log.Add(state.Controls{}, entries...)
	})
	return l
}

// digesting returns the settings of a node whose digests of its own hospital's payloads are those payloads.
func digesting(hospital string, hasBodies bool) Config {
	return Config{
		fs: vfs.NewMem(), Hospital: hospital, HasBody: func(*ledger.PackHeader) bool { return hasBodies },
		Fetched: func() (_, _ ledger.Height) { return 1, 1 << 40 },
		Digest: func(payload []byte, own bool) []byte {
			if own {
				return slices.Clone(payload)
			}
			return []byte("foreign")
		},
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("it is never so that %s", what)
		}
	}
}

func (l *fakeLog) everyPosition() (hits []Hit) {
	for p := range l.mark().Position {
		hits = append(hits, Hit{Position: p})
	}
	return hits
}

// hasBriefs waits for a brief of every entry, and requires the given digests.
func (r running) hasBriefs(digest func(ledger.Position) string) {
	r.t.Helper()
	hits := r.log.everyPosition()
	eventually(r.t, "every entry has a brief", func() bool { return len(r.Briefs(0, hits)) == len(hits) })
	for i, b := range r.Briefs(0, hits) {
		want := digest(hits[i].Position)
		if b.Position != hits[i].Position || b.Origin != ledgertest.Writer.Origin || string(b.Digest) != want || b.Digested != (want != "") {
			r.t.Fatalf("the brief of position %d is %+v, want the digest %q", i, b, want)
		}
	}
}

func ownDigest(p ledger.Position) string { return fmt.Sprint(int(p)) }

func TestDigestsOutliveTheirBlocksAndARestart(t *testing.T) {
	t.Parallel()
	l, config := newLog(1).addNumbered(150).addNumbered(1), digesting(ledgertest.Writer.Origin, false)
	x := start(t, l, config)
	x.hasBriefs(ownDigest)
	l.addNumbered(70)
	x.hasBriefs(ownDigest)
	flush(t, x.digests.table)
	x.stop()
	l.set(func() { l.held = l.log.Head().Height + 1 })
	x = start(t, l.addNumbered(2), config)
	x.hasBriefs(ownDigest)
	if briefs := x.Briefs(1, l.everyPosition()); briefs != nil {
		t.Errorf("a lookup in another era gets %v", briefs)
	}
}

func TestAnotherHospitalsBodiesAreReadOnlyFromThisDisk(t *testing.T) {
	t.Parallel()
	l := newLog(1).addNumbered(150)
	start(t, l, digesting("south", true)).hasBriefs(func(ledger.Position) string { return "foreign" })
	start(t, l, digesting("south", false)).hasBriefs(func(ledger.Position) string { return "" })
}

func TestANodeThatNoBridgeHasAskedKeepsItsHospitalsDigests(t *testing.T) {
	t.Parallel()
	l := newLog(1).addNumbered(3)
	x := start(t, l, digesting(ledgertest.Writer.Origin, true))
	eventually(t, "it keeps digests", func() bool {
		from, end := x.digests.Covered()
		return from == 0 && end == 3
	})
}

func TestNoDigestComesFromAnotherBranch(t *testing.T) {
	t.Parallel()
	l, truth := newLog(1).addNumbered(3), newLog(1).addNumbered(1).addNumbered(4)
	x := start(t, l, digesting(ledgertest.Writer.Origin, true))
	x.hasBriefs(ownDigest)
	l.set(func() { l.log, l.held = truth.log, truth.log.Head().Height+1 })
	if briefs := x.Briefs(0, l.everyPosition()); briefs != nil {
		t.Errorf("the briefs are %v", briefs)
	}
}

func TestAMilestoneIsAtOrSoonAfterItsSequenceNumber(t *testing.T) {
	l := newLog(1)
	heightOf := map[uint64]ledger.Height{}
	for range 100 {
		l.add("")
		heightOf[l.sequence] = l.log.Head().Height
	}
	x := start(t, l, Config{})
	x.knows("a", 0)
	last := heightOf[100]
	for sequence, height := range heightOf {
		if got := x.Milestone(ledgertest.Writer, sequence, last); got < height || got >= height+state.MilestoneEvery {
			t.Errorf("sequence number %d is in block %d, and its search begins at %d", sequence, height, got)
		}
	}
	other := ledgertest.Writer
	other.System = "ward"
	if got := x.Milestone(other, 1, last); got != last {
		t.Errorf("another writer's search begins at %d", got)
	}
}
