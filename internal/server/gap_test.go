package server_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A gappedLog lacks the bodies of block 3, which shares a certificate with block 2.
type gappedLog struct {
	server.Log
	forGood *atomic.Bool // or else a peer that has them is back for the next page
}

func (l gappedLog) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	span, err := l.Log.ReadSome(ctx, from, maxBytes, needed)
	switch {
	case err != nil:
	case from == 2:
		span.Blocks[1] = span.Blocks[1].Outline()
	case from == 3 && l.forGood.Load():
		return nil, &history.GoneError{First: span.Blocks[0].End()}
	}
	return span, err
}

// A leftLog has lost block 2 for good, in a declared range that takes in block 3.
type leftLog struct{ server.Log }

func (l leftLog) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	if from == 2 {
		return nil, &history.GoneError{First: 2}
	}
	return l.Log.ReadSome(ctx, from, maxBytes, needed)
}

func (leftLog) FirstLeft(_ context.Context, _ *history.GoneError, _ ledger.Height, from ledger.Position) (ledger.Position, error) {
	return from, nil
}

func TestARefusalNamesTheFirstEntryThatIsLeft(t *testing.T) {
	n := start(t, func(config *server.Config) { config.Log = leftLog{config.Log} })
	n.fill("a", "b", "c")
	throughGateway, _ := n.front().client("north")
	for _, c := range []*caller{n.grpc(), throughGateway} {
		if _, err := streamed(c); api.FailureOf(err).GetLeftPosition() != 1 || api.FailureOf(err).GetFirstPosition() != 2 {
			t.Errorf("a stream gives %v", api.FailureOf(err))
		}
	}
}

func TestAPageEndsBeforeADiscardedBlockThatSharesItsCertificate(t *testing.T) {
	var forGood atomic.Bool
	n := start(t, func(config *server.Config) { config.Log = gappedLog{config.Log, &forGood} })
	n.fill("a", "b", "c")
	throughGateway, _ := n.front().client("north")
	for _, c := range []*caller{n.grpc(), throughGateway} {
		forGood.Store(true)
		for _, req := range []*api.ReadRequest{{Fresh: true}, {Spans: true}, {Spans: true, Selections: true}} {
			if page := pageFrom(c, req); page.Next != 1 || page.End != 3 {
				t.Errorf("%v: the page goes to %d of %d", req, page.Next, page.End)
			}
		}
		if got, err := streamed(c); !slices.Equal(got, []string{"a"}) || api.FailureOf(err).GetFirstPosition() != 2 {
			t.Errorf("up to the gap, a stream gives %q, and %v", got, err)
		}
		forGood.Store(false)
		if got, err := streamed(c); !slices.Equal(got, []string{"a", "b", "c"}) || err != nil {
			t.Errorf("once the block is found, a stream gives %q, and %v", got, err)
		}
	}
}

func streamed(c *caller) (payloads []string, _ error) {
	stream, err := c.log.Read(c.Context(), &api.ReadRequest{})
	c.must(err)
	for stream.Receive() {
		for _, e := range stream.Msg().Entries {
			payloads = append(payloads, string(e.Payload))
		}
	}
	return payloads, stream.Err()
}
