package client

import (
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestFeedsThatOnlyDivideAThinLinkAreClosed(t *testing.T) {
	for othersGot, want := range map[int64]int{100_000: 1, 2 * heavyBytes: 3} {
		c := &core{tempo: newTempo(0), verifier: newVerifier(ledgertest.New(1, 3, 0).Genesis), credentials: new(enrol.Credentials)}
		r := &reader{client: &reading{core: c}, stop: noStop, sources: newSources()}
		r.probing = make(chan answer[ledger.Position])
		for range 3 {
			f := &feed{stop: 256, askedStop: 2000, close: func() {}, carried: new(atomic.Int64), checking: make(chan chan answer[*page], 1)}
			f.received.Store(othersGot)
			r.feeds = append(r.feeds, f)
		}
		for range minGiveUpTicks {
			r.feeds[0].carried.Add(2000)
			if err := r.review(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if stop := r.feeds[0].stop; len(r.feeds) != want || (stop == 2000) != (want == 1) {
			t.Errorf("the others got %d bytes: %d feeds are left, and the first stops at %d", othersGot, len(r.feeds), stop)
		}
	}
}
