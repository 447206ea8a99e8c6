package server_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

type unsyncedLog struct{ server.Log }

func (unsyncedLog) AwaitSynced(context.Context, ledger.Height) error { return errors.New("not synced") }

// A oneHitIndex gives every key the same entry.
type oneHitIndex struct {
	server.Index
	hit *atomic.Pointer[index.Hit]
}

func (x oneHitIndex) Find(context.Context, pack.KeyHash, ledger.Position, ledger.Mark, int) ([]index.Hit, ledger.Position, error) {
	return []index.Hit{*x.hit.Load()}, 0, nil
}

func TestNoPlainEntryIsGivenBeforeItsCertificateIsSynced(t *testing.T) {
	hit := new(atomic.Pointer[index.Hit])
	n := start(t, func(config *server.Config) { config.Log, config.Index = unsyncedLog{config.Log}, oneHitIndex{hit: hit} })
	n.fill("a", "b", "c")
	c := n.grpc().log
	if page, err := c.ReadPage(t.Context(), &api.ReadRequest{Fresh: true}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a plain read gives %d entries, and %v", len(page.GetEntries()), err)
	}
	height, err := n.leader.Locate(t.Context(), 0)
	n.must(err)
	hit.Store(&index.Hit{Height: height})
	if _, err := c.Lookup(t.Context(), &api.LookupRequest{Key: "patient"}); err == nil || !strings.Contains(err.Error(), "not synced") {
		t.Errorf("a plain lookup gives %v", err)
	}
	if page, err := c.ReadPage(t.Context(), &api.ReadRequest{Fresh: true, Spans: true}); len(page.GetSpan()) == 0 {
		t.Errorf("a reader that keeps the certificate itself gets %v", err)
	}
}
