package server_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A headlessLog cannot get some headers, which nobody has written off.
type headlessLog struct {
	server.Log
	lost func(ledger.Height) bool
}

func (l headlessLog) Header(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	if l.lost(h) {
		return nil, errors.New("it cannot be linked")
	}
	return l.Log.Header(ctx, h)
}

func TestATimeIsFoundOnEitherSideOfAnUndeclaredGapAndIsUnavailableInsideIt(t *testing.T) {
	headless := func(h ledger.Height) bool { return 12 <= h && h <= 22 || 30 <= h && h <= 34 }
	n := start(t, func(config *server.Config) { config.Log = headlessLog{config.Log, headless} })
	n.fill(slices.Repeat([]string{"order"}, 40)...)
	c := n.grpc()
	pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
	for h := ledger.Height(2); h <= 41; h++ {
		n.leader.Lock()
		want := n.leader.Block(h).Header
		n.leader.Unlock()
		page, err := c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: want.Time, Limit: 1})
		if headless(h) || headless(h-1) {
			if connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("the time of block %d gives %v, and %v", h, page, err)
			}
		} else if err != nil || page.From != uint64(want.First) {
			t.Errorf("the time of block %d gives position %d, want %d: %v", h, page.GetFrom(), want.First, err)
		}
	}
}

// A discardingLog has written off some blocks with their headers. Block h has the entry at position h-2.
type discardingLog struct {
	server.Log
	lost func(ledger.Height) bool
}

func (l discardingLog) Header(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	if !l.lost(h) {
		return l.Log.Header(ctx, h)
	}
	gap := blockstore.Range{Low: h, High: h}
	for l.lost(gap.Low - 1) {
		gap.Low--
	}
	for l.lost(gap.High + 1) {
		gap.High++
	}
	return nil, &history.GoneError{First: ledger.Position(gap.High - 1), Blocks: gap}
}

func (l discardingLog) Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	if _, err := l.Header(ctx, from); err != nil {
		return nil, err
	}
	return l.Log.Outlines(ctx, from, maxBytes)
}

func TestATimeIsFoundOnEitherSideOfADeclaredGapAndIsNotGuessedInsideIt(t *testing.T) {
	headless := func(h ledger.Height) bool { return 12 <= h && h <= 22 || 30 <= h && h <= 34 }
	n := start(t, func(config *server.Config) { config.Log = discardingLog{config.Log, headless} })
	n.fill(slices.Repeat([]string{"order"}, 40)...)
	c := n.grpc()
	pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
	for h := ledger.Height(2); h <= 41; h++ {
		n.leader.Lock()
		want := n.leader.Block(h).Header
		n.leader.Unlock()
		page, err := c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: want.Time, Limit: 1})
		if headless(h) || headless(h-1) {
			if api.FailureOf(err).GetFirstPosition() < uint64(want.First) {
				t.Errorf("the time of block %d gives %v, and %v", h, page, err)
			}
		} else if err != nil || page.From != uint64(want.First) {
			t.Errorf("the time of block %d gives position %d, want %d: %v", h, page.GetFrom(), want.First, err)
		}
	}
}

func TestATimeIsFoundInAShortRunBetweenTwoLongGaps(t *testing.T) {
	var run atomic.Uint64 // the second of two blocks that are left
	headless := func(h ledger.Height) bool {
		return 5 <= h && h <= 115 && uint64(h) != run.Load() && uint64(h+1) != run.Load()
	}
	n := start(t, func(config *server.Config) { config.Log = discardingLog{config.Log, headless} })
	n.fill(slices.Repeat([]string{"order"}, 120)...)
	c := n.grpc()
	pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
	since := func(h ledger.Height) (*api.ReadResponse, error) {
		n.leader.Lock()
		at := n.leader.Block(h).Time
		n.leader.Unlock()
		return c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: at, Limit: 1})
	}
	for h := ledger.Height(10); h <= 110; h++ {
		run.Store(uint64(h))
		if page, err := since(h); err != nil || page.From != uint64(h-2) {
			t.Errorf("the time of block %d gives position %d: %v", h, page.GetFrom(), err)
		}
		for inGap, resumes := range map[ledger.Height]ledger.Height{h - 3: h - 1, h + 2: 116} {
			if _, err := since(inGap); api.FailureOf(err).GetFirstPosition() != uint64(resumes-2) {
				t.Errorf("the time of block %d gives %v, and the log goes on at block %d", inGap, err, resumes)
			}
		}
	}
}

func TestAReadSinceATimeDoesNotNeedTheBlockBeforeIt(t *testing.T) {
	n := start(t)
	n.fill("a", "b", "c", "d")
	c := n.grpc()
	pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
	n.leader.Lock()
	n.leader.Discarded = 3
	gone, left := n.leader.Block(3).Header, n.leader.Block(4).Header
	n.leader.Unlock()
	for _, spans := range []bool{false, true} {
		page, err := c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: left.Time, Spans: spans})
		if err != nil || page.From != uint64(left.First) {
			t.Fatalf("with spans %v, the read begins at %d: %v", spans, page.GetFrom(), err)
		}
		var before ledger.Commit
		if spans && (ledger.Unmarshal(page.Before, &before) != nil || before.Proposals[0].Header != gone) {
			t.Error("the page does not prove where it begins")
		}
		_, err = c.log.ReadPage(t.Context(), &api.ReadRequest{SinceUnixMs: gone.Time, Spans: spans})
		if api.FailureOf(err).GetFirstPosition() != uint64(left.First) {
			t.Errorf("with spans %v, the time of a discarded entry gives %v", spans, err)
		}
	}
}

func TestANodeThatIsBehindStartsNoReadBeforeItsTime(t *testing.T) {
	n := start(t)
	pageFrom(n.grpc(), &api.ReadRequest{Fresh: true})
	n.fill("a", "b", "c") // of which the node has not heard
	var last ledger.Header
	n.lead(func(l *holdertest.Leader) { last = l.Head().Header })
	if page := pageFrom(n.grpc(), &api.ReadRequest{SinceUnixMs: last.Time}); page.From != uint64(last.First) {
		t.Errorf("the read begins at %d, want %d", page.From, last.First)
	}
}

func TestAFollowerIsGivenNothingFromBeforeItsTime(t *testing.T) {
	t.Run("at an acceptor", func(t *testing.T) { followFromALaterTime(t, false) })
	t.Run("at a gateway", func(t *testing.T) { followFromALaterTime(t, true) })
}

func followFromALaterTime(t *testing.T, atGateway bool) {
	n := start(t)
	c := n.grpc()
	if atGateway {
		c, _ = n.front().client("north")
	}
	n.fill("first", "second")
	page := pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1})
	since := page.Entries[0].UnixMs + 20 // each block takes a millisecond
	call, err := c.log.Read(t.Context(), &api.ReadRequest{SinceUnixMs: since, Follow: true})
	n.must(err)
	call.Receive()
	n.fill(slices.Repeat([]string{"order"}, 40)...)
	pageFrom(c, &api.ReadRequest{Fresh: true})
	var got []*api.Entry
	for len(got) == 0 && call.Receive() {
		got = call.Msg().Entries
	}
	if len(got) == 0 || got[0].UnixMs != since {
		t.Errorf("the first entries are %v: %v", got, call.Err())
	}
	_ = call.Close()
}

func TestAGatewayWhoseAcceptorIsBehindStartsNoReadBeforeItsTime(t *testing.T) {
	n := start(t)
	c, _ := n.front().client("north")
	pageFrom(c, &api.ReadRequest{Fresh: true})
	var last ledger.Header
	fill := func() *api.ReadRequest {
		n.fill("a", "b", "c") // of which the acceptor has not heard
		n.lead(func(l *holdertest.Leader) { last = l.Head().Header })
		return &api.ReadRequest{SinceUnixMs: last.Time}
	}
	if page := pageFrom(c, fill()); page.From != uint64(last.First) {
		t.Errorf("the page begins at %d, want %d", page.From, last.First)
	}
	call, err := c.log.Read(t.Context(), fill())
	n.must(err)
	if !call.Receive() || call.Msg().From != uint64(last.First) {
		t.Errorf("the stream begins with %v, want position %d: %v", call.Msg(), last.First, call.Err())
	}
	_ = call.Close()
}

func TestEarlyEntriesDoNotUseUpALimitAtAGateway(t *testing.T) {
	n := start(t)
	c, _ := n.front().client("north")
	n.fill("first")
	since := pageFrom(c, &api.ReadRequest{Fresh: true, Last: 1}).Entries[0].UnixMs + 1<<40
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	call, err := c.log.Read(ctx, &api.ReadRequest{SinceUnixMs: since, Follow: true, Limit: 1})
	if err != nil {
		return
	}
	for call.Receive() {
		n.fill("early")
		pageFrom(c, &api.ReadRequest{Fresh: true})
	}
	if call.Err() == nil {
		t.Error("the stream has ended well, before its time")
	}
}
