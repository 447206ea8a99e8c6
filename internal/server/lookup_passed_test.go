package server_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// northsCharts keeps what north is owed of a wards' log. North first wrote on ann at position 2.
type northsCharts struct {
	server.Charts
	wards *wards
}

func (c northsCharts) Receipts(_ uint64, _ ledger.Height, positions []ledger.Position) (receipts []ledger.Receipt) {
	for _, position := range positions {
		if !slices.Contains(owedToNorth, position) {
			return nil
		}
		receipts = append(receipts, *c.wards.receipt(position))
	}
	return receipts
}

func (northsCharts) Grants(context.Context, string, []ledger.Receipt) error { return nil }

func (northsCharts) MayHaveMet(_ string, key pack.KeyHash) func(ledger.Position) bool {
	return func(p ledger.Position) bool { return key == pack.HashKey("ann") && p >= 2 }
}

// A watchedLog calls a function before each read of bodies.
type watchedLog struct {
	server.Log
	before func(context.Context, ledger.Height)
}

func (l watchedLog) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	l.before(ctx, from)
	return l.Log.ReadSome(ctx, from, maxBytes, needed)
}

func TestAScopedNodePassesOnOnlyTheEntriesFromBeforeItsCare(t *testing.T) {
	w := new(wards)
	var highest atomic.Uint64
	w.node = start(t, w.equip, func(c *server.Config) {
		c.Log = watchedLog{c.Log, func(_ context.Context, height ledger.Height) { highest.Store(max(highest.Load(), uint64(height))) }}
	})
	w.first = w.add(wardOrders...)
	f := w.frontNamed("scoped", func(c *server.Config) {
		id := c.Credentials.Identity
		id.Scoped = true
		c.Credentials = w.credentialsOf(c.Credentials.PrivateKey, id)
		w.holdLog(c)
		c.Index, c.Held, c.Charts = keysOnly{w}, w, northsCharts{wards: w}
	})
	highest.Store(0)
	res, err := patiently(w.keyAt(f.address, "north", "reader,scoped"), api.LogClient.Lookup, &api.LookupRequest{Key: "ann", User: "u", Purpose: "p", WithReceipts: true})
	w.must(err)
	var positions []uint64
	for _, e := range res.Entries {
		positions = append(positions, e.Position)
	}
	if got := fmt.Sprint(positions, len(res.Receipts), res.CompleteFrom, " ", res.AsOf); got != "[0 2 4] 3 0 7" {
		t.Errorf("the positions, the number of receipts, the start and the mark are %s", got)
	}
	if highest.Load() != uint64(w.first) {
		t.Errorf("the acceptor read up to block %d, and only %d has an entry that the node lacks", highest.Load(), w.first)
	}
}

func TestLookupsThatWaitForTheArchiveHoldUpNoOther(t *testing.T) {
	w := startWards(t)
	var far atomic.Int64
	f := w.front(w.holdLog, func(c *server.Config) {
		c.Charts = northsCharts{wards: w}
		c.IsFar = func(ledger.Height) bool { return far.Add(1) > 0 }
		c.Log = watchedLog{c.Log, func(ctx context.Context, _ ledger.Height) { <-ctx.Done() }}
	})
	c := w.keyAt(f.address, "north", "reader")
	ctx, cancel := context.WithCancel(t.Context())
	var slow sync.WaitGroup
	defer slow.Wait()
	defer cancel()
	for range server.HospitalPages {
		slow.Go(func() { _, _ = c.log.Lookup(ctx, &api.LookupRequest{Key: "bob"}) })
	}
	for far.Load() < server.HospitalPages { // twice as many as the key has pages
		time.Sleep(time.Millisecond)
	}
	res, err := c.log.Lookup(ctx, &api.LookupRequest{Key: "ann", From: 3})
	if err != nil || len(res.Entries) != 1 {
		t.Errorf("a lookup of one kept entry gave %v, %v", res, err)
	}
}
