package client

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A client begins at an anchor, and the lie behind a fork may be in any charter before that. So a client with a folder copies those too,
// in the background, newest first. Each is named by the one after, so no node is trusted. The next client with that folder goes on from there.

const (
	fillPageBytes = 128 << 10
	// After each page the copy rests for fillRest times as long as that took, which leaves calls most of a thin link.
	fillRest      = 3
	leastFillRest = 50 * time.Millisecond
	// A node that is slower than this is left for the next.
	fillBytesPerSecond = 64 << 10
)

// fill keeps the line of the client's head whole in its folder, until the client is closed.
func (f *lineageFetcher) fill() {
	for whole := (ledger.Round{}); f.charterStore != nil; {
		select {
		case <-f.client.ctx.Done():
			return
		case <-f.newRound:
		}
		head := f.client.verifier.latest()
		if len(f.lineage.Unstored(head.Charter, f.charterStore)) >= saveEvery { // some may have come from an earlier client's kept commits
			_ = f.putLine(head.Charter) // it is tried again at the next round
		}
		f.fillBelow(head.Charter, whole)
		whole = head.Round
	}
}

// fillBelow returns when a charter's line has no gap above the given round, or the client is closed.
func (f *lineageFetcher) fillBelow(charter ledger.Hash, whole ledger.Round) {
	ctx := f.client.ctx
	turn := 0
	for below, rest := charter, time.Duration(0); await.Sleep(ctx, rest); {
		missing, gap := f.lineage.Gap(below, whole)
		if !gap {
			return
		}
		rest = pace.SlowestRetry
		if f.putLine(charter) != nil { // so a folder that takes nothing costs no download
			continue
		}
		if f.charterStore.Has(ledger.Link{Hash: missing}) { // another process has copied it
			f.lineage.Recall(f.charterStore, f.charterStore.Links()...)
			continue
		}
		nodes := f.client.nodes.best(anyNode)
		if len(nodes) == 0 {
			continue
		}
		began := time.Now()
		lowest, bytes, err := f.fillPage(ctx, nodes[turn%len(nodes)], missing)
		took := time.Since(began)
		if err != nil || took > leastFillRest+pace.TimeFor(float64(bytes), fillBytesPerSecond) || bytes < fillPageBytes {
			turn++
		}
		if err == nil {
			below = lowest
			rest = min(max(fillRest*took, leastFillRest), pageTimeout)
		}
	}
}

// fillPage saves a missing charter and some of those before it. It returns the lowest, and their size.
func (f *lineageFetcher) fillPage(ctx context.Context, from *node, missing ledger.Hash) (lowest ledger.Hash, bytes int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	page, err := from.link().Lineage(ctx, &api.LineageRequest{Charter: missing[:], NewestFirst: true, MaxBytes: fillPageBytes})
	if err != nil || len(page.GetCharters()) == 0 {
		return lowest, 0, errors.Join(errNoLineage, err)
	}
	var charters []*ledger.Charter
	var links []ledger.Link
	for _, encoded := range page.GetCharters() {
		c := new(ledger.Charter)
		if err := ledger.Unmarshal(encoded, c); err != nil {
			return lowest, 0, err
		}
		charters = append(charters, c)
		links = append(links, c.Link())
		bytes += len(encoded)
	}
	if err := f.lineage.CheckAncestors(missing, charters); err != nil {
		return lowest, 0, err
	}
	if err := f.put(func() []*ledger.Charter { return charters }); err != nil {
		return lowest, 0, err
	}
	f.lineage.Recall(f.charterStore, links...)
	return links[len(links)-1].Hash, bytes, nil
}
