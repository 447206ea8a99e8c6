package server_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// oneBlock is the index of a log whose entries all have one key, and are in one block.
type oneBlock struct {
	server.Index
	height *ledger.Height
}

func (oneBlock) SoFar() ledger.Position { return 0 }

func (x oneBlock) Find(_ context.Context, _ pack.KeyHash, from ledger.Position, until ledger.Mark, _ int) (hits []index.Hit, _ ledger.Position, _ error) {
	for ; from < until.Position; from++ {
		hits = append(hits, index.Hit{Position: from, Height: *x.height})
	}
	return hits, 0, nil
}

func TestPagesOfPlainEntriesFitWhatGRPCLibrariesTake(t *testing.T) {
	checkPagesFit(t, (*node).grpc)
}

func TestPagesOfPlainEntriesFitAtAGatewayOnlyNode(t *testing.T) {
	checkPagesFit(t, func(n *node) *caller {
		c, _ := n.front().client("north")
		return c
	})
}

func checkPagesFit(t *testing.T, callerOf func(*node) *caller) {
	want := []uint64{0, 1, 2, 3, 4}
	var height ledger.Height
	n := start(t, func(c *server.Config) { c.Index = oneBlock{height: &height} })
	n.lead(func(l *holdertest.Leader) {
		var entries []ledger.Entry
		for i := range want {
			entries = append(entries, ledger.Entry{
				Origin: fmt.Sprint("hospital-", i), System: "pharmacy", Writer: "w", Sequence: 1, Key: "patient", Payload: make([]byte, ledger.MaxPayloadBytes),
			})
		}
		height = l.Add(state.Controls{}, entries...).Height
	})
	c := callerOf(n)
	log := api.NewLogClient(c.http, c.url, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
	var got []uint64
	var next uint64
	take := func(from, to uint64, entries []*api.Entry) {
		if from != next || to-from != uint64(len(entries)) {
			t.Fatalf("after position %d came a page from %d to %d, with %d entries", next, from, to, len(entries))
		}
		for _, e := range entries {
			got = append(got, e.Position)
		}
		next = to
	}
	check := func(call string, err error) {
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s gave %v: %v", call, got, err)
		}
		got = nil
		next = 0
	}

	stream, err := log.Read(t.Context(), &api.ReadRequest{Fresh: true})
	n.must(err)
	for stream.Receive() {
		take(stream.Msg().From, stream.Msg().Next, stream.Msg().Entries)
	}
	check("Read", stream.Err())

	for len(got) < len(want) && err == nil {
		var page *api.ReadResponse
		if page, err = log.ReadPage(t.Context(), &api.ReadRequest{From: next}); err == nil {
			take(page.From, page.Next, page.Entries)
		}
	}
	check("ReadPage", err)

	var page *api.LookupResponse
	for err = nil; page.GetAsOf() == "" && err == nil; {
		if page, err = log.Lookup(t.Context(), &api.LookupRequest{Key: "patient", From: next, WithReceipts: true}); err == nil {
			take(next, page.Next, page.Entries[:len(page.Receipts)])
		}
	}
	check("Lookup", err)
}
