package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/feed/feedtest"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/ledger"
)

// An alternatingLog has in each block an entry of the hospital "ours", and then one of "theirs".
type alternatingLog struct{ Log }

func (alternatingLog) Outlines(_ context.Context, height ledger.Height, _ int) (*ledger.Span, error) {
	b := &ledger.Block{Packs: make([]ledger.Listing, 2)}
	b.Height, b.First, b.Count = height, ledger.Position(2*height), 2
	for i, hospital := range []string{"ours", "theirs"} {
		b.Packs[i].Signer.Hospital, b.Packs[i].Count, b.Packs[i].Bytes = hospital, 1, 100
	}
	return &ledger.Span{Blocks: []*ledger.Block{b}}, nil
}

func TestAPageWaitsOnlyIfItHasNoOtherHospitalsEntryAndNoCallerWaits(t *testing.T) {
	const tick = 40 * time.Millisecond
	ours, other := ledger.Key{1}, ledger.Key{2}
	for name, c := range map[string]struct {
		owed    map[ledger.Height][]ledger.Position
		hurries ledger.Key // at the third block
		earlier time.Duration
		want    time.Duration
	}{
		"nothing is owed":           {want: emptyPageGap},
		"an entry of its own":       {owed: map[ledger.Height][]ledger.Position{1: {2}}, want: ownPageGap},
		"another's entry":           {owed: map[ledger.Height][]ledger.Position{4: {9}}, want: 4 * tick},
		"another's after its own":   {owed: map[ledger.Height][]ledger.Position{1: {2}, 2: {4, 5}}, want: 2 * tick},
		"a caller waits":            {hurries: ours, want: 3*tick + tick/2},
		"one waits at another node": {hurries: other, want: emptyPageGap},
		"one waited a moment ago":   {earlier: light.HurryLasts / 2, want: tick},
		"one waited long ago":       {earlier: light.HurryLasts, want: emptyPageGap},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				feeds := feedtest.NewMemory(ledger.Hash{})
				f := &feeder{lister: lister{host: &host{feeds: feeds, blocks: alternatingLog{}}, hospital: "ours"}, node: ours, hurry: await.NewSignal()}
				f.feeders.Store(f, true)
				if c.earlier > 0 {
					f.hurryFeeds(ours)
					time.Sleep(c.earlier)
				}
				f.listedAt = time.Now()
				time.AfterFunc(3*tick+tick/2, func() { f.hurryFeeds(c.hurries) })
				for height := ledger.Height(1); height <= 8; height++ {
					time.AfterFunc(time.Duration(height)*tick, func() {
						feeds.Add(&ledger.Header{Height: height}, map[string][]ledger.Position{"ours": c.owed[height]})
					})
				}
				got, err := f.nextTick(t.Context())
				if took := time.Since(f.listedAt); err != nil || took != c.want || got.Root.Height != ledger.Height(took/tick) {
					t.Errorf("after %v it has %+v, and %v", took, got, err)
				}
			})
		})
	}
}
