package server_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/replicate"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A headlessLog has lost some headers.
type headlessLog struct {
	server.Log
	lost    func(ledger.Height) bool
	failure error
}

func (l headlessLog) Header(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	if l.lost(h) {
		return nil, l.failure
	}
	return l.Log.Header(ctx, h)
}

func TestATimeIsFoundOnEitherSideOfAGapAndIsNotGuessedInsideIt(t *testing.T) {
	headless := func(h ledger.Height) bool { return 12 <= h && h <= 22 || 30 <= h && h <= 34 }
	for name, failure := range map[string]error{"lost": errors.New("it cannot be linked"), "written off": &replicate.GoneError{First: 33}} {
		t.Run(name, func(t *testing.T) {
			n := start(t, func(config *server.Config) { config.Log = headlessLog{config.Log, headless, failure} })
			n.fill(slices.Repeat([]string{"order"}, 40)...)
			c := n.grpc()
			pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
			for h := ledger.Height(2); h <= 41; h++ {
				n.leader.Lock()
				want := n.leader.Block(h).Header
				n.leader.Unlock()
				page, err := c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: want.Time, Limit: 1})
				_, gone := errors.AsType[*replicate.GoneError](failure)
				if headless(h) || headless(h-1) {
					if err == nil || gone != (api.FailureOf(err).GetFirstPosition() > 0) {
						t.Errorf("%v: the time of block %d gives %v, and %v", failure, h, page, err)
					}
				} else if err != nil || page.From != uint64(want.First) {
					t.Errorf("%v: the time of block %d gives position %d, want %d: %v", failure, h, page.GetFrom(), want.First, err)
				}
			}
		})
	}
}

func TestKnownBugATimeInAShortRunBetweenTwoGapsIsCalledDiscarded(t *testing.T) {
	var run atomic.Uint64 // the second of two blocks that are left
	headless := func(h ledger.Height) bool {
		return 5 <= h && h <= 115 && uint64(h) != run.Load() && uint64(h+1) != run.Load()
	}
	n := start(t, func(config *server.Config) {
		config.Log = headlessLog{config.Log, headless, &replicate.GoneError{First: 114}}
	})
	n.fill(slices.Repeat([]string{"order"}, 120)...)
	c := n.grpc()
	pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
	var err error
	for h := ledger.Height(10); h <= 110 && err == nil; h++ {
		run.Store(uint64(h))
		n.leader.Lock()
		since := n.leader.Block(h).Time
		n.leader.Unlock()
		_, err = c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: since, Limit: 1})
	}
	knownbug.Expect(t, err, "discarded")
}
