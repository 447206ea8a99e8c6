package scope

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The rule: a copied entry is kept only if its path leads to a header, hashes lead from this node's own tip to that header,
// and its commit is valid. The source sends those headers, so a copy needs no archive.
// That the source has left no entry out is its word. An entry that is left out is read from the log when a lookup needs it.

const (
	chartPageBlocks  = 1024
	chartPageBytes   = 4 << 20
	chartPageTimeout = 10 * time.Second
)

var errFalseCharts = errors.New("its copy of the charts is false")

// CopyCharts answers another node of the hospital. It begins no store.
func (k *Keeper) CopyCharts(ctx context.Context, req *api.CopyChartsRequest) (*api.CopyChartsResponse, error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if k.store == nil {
		return new(api.CopyChartsResponse), nil
	}
	c := k.store.Coverage()
	whole := c.Whole.Within(disk.Range{Low: ledger.Height(req.GetLow()), High: ledger.Height(min(req.GetHigh(), req.GetTip()))})
	if len(whole) == 0 || !k.isOnChain(c, req.GetEra()) {
		return new(api.CopyChartsResponse), nil
	}
	heights := whole[len(whole)-1].Top(chartPageBlocks)
	res := &api.CopyChartsResponse{Low: uint64(heights.Low), High: uint64(heights.High)}
	way := append(ledger.Descent(ledger.Height(req.GetTip()), heights.High), ledger.Height(req.GetTip()))
	for height := heights.Low; height < heights.High; height++ {
		way = append(way, height)
	}
	for _, height := range way {
		header, err := k.header(ctx, height)
		if err != nil {
			return nil, fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
		}
		res.Headers = append(res.Headers, ledger.Marshal(header))
	}
	blocks, more, err := k.store.Scan(heights, ledger.Position(req.GetFrom()), chartPageBytes)
	for _, receipts := range blocks {
		res.Selections = append(res.Selections, api.SelectionOf(receipts))
	}
	res.More = more
	return res, err
}

// header returns that of a block on this node's chain. The caller holds the store open.
func (k *Keeper) header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	if header := k.store.Header(height); header != nil {
		return header, nil
	}
	ctx, cancel := context.WithTimeout(ctx, wholeWithin)
	defer cancel()
	return k.patients.config.Log.Header(ctx, height)
}

// copyAny copies the top of the highest hole that another node of the hospital has any of.
func (f *stocker) copyAny(ctx context.Context, holes disk.Ranges) bool {
	for _, source := range f.Sources() {
		for _, hole := range slices.Backward(holes) {
			copied, err := f.copyTop(ctx, source, hole)
			if copied {
				return true
			} else if errors.Is(err, errFalseCharts) {
				f.config.Logger.Error("another node of this hospital may be corrupt", "why", err)
			}
			if err != nil {
				break
			}
		}
	}
	return false
}

// copyTop copies the highest blocks of a hole that a source has, a page at a time.
func (f *stocker) copyTop(ctx context.Context, source ChartSource, hole disk.Range) (copied bool, _ error) {
	tip := &f.store.Coverage().Tip
	req := &api.CopyChartsRequest{Era: tip.Round.Generation.Era(), Tip: uint64(tip.Height), Low: uint64(hole.Low), High: uint64(hole.High)}
	for {
		asking, cancel := context.WithTimeout(ctx, chartPageTimeout)
		page, err := source.CopyCharts(asking, req)
		cancel()
		if err != nil || page.GetHigh() == 0 {
			return false, err
		}
		blocks, err := f.checkCharts(tip, req, page)
		if err != nil {
			return false, err
		}
		whole := disk.Range{Low: ledger.Height(page.GetLow()), High: ledger.Height(page.GetHigh())}
		if !page.GetMore() {
			return true, f.put(tip, blocks, whole)
		}
		for len(blocks[len(blocks)-1].Receipts) == 0 { // checkCharts has seen that some block has one
			blocks = blocks[:len(blocks)-1]
		}
		last := blocks[len(blocks)-1]
		whole.High = last.Header.Height - 1
		if err := f.put(tip, blocks, whole); err != nil {
			return false, err
		}
		req = &api.CopyChartsRequest{
			Era: req.Era, Tip: req.Tip, Low: uint64(last.Header.Height), High: page.GetHigh(), From: uint64(last.Receipts[len(last.Receipts)-1].Position) + 1,
		}
	}
}

// checkCharts applies the rule to a page, and returns each of its blocks.
func (f *stocker) checkCharts(tip *ledger.Header, req *api.CopyChartsRequest, page *api.CopyChartsResponse) ([]chartstore.Block, error) {
	heights := disk.Range{Low: ledger.Height(page.GetLow()), High: ledger.Height(page.GetHigh())}
	if page.GetLow() < req.Low || page.GetHigh() > req.High || heights.Len() == 0 || heights.Len() > chartPageBlocks ||
		page.GetMore() && len(page.GetSelections()) == 0 {
		return nil, fmt.Errorf("%w: it is not of the blocks that were asked for", errFalseCharts)
	}
	blocks, err := linkHeaders(tip, heights, page.GetHeaders())
	if err != nil {
		return nil, err
	}
	next := ledger.Position(req.From)
	for _, selection := range page.GetSelections() {
		receipts, err := api.OpenSelection(selection)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errFalseCharts, err)
		}
		commit := &receipts[0].Commit
		height := commit.Proposals[0].Height
		if !heights.Has(height) || blocks[height-heights.Low].Header != commit.Proposals[0].Header || receipts[0].Position < next {
			return nil, fmt.Errorf("%w: block %d is out of order, or is not in the log", errFalseCharts, height)
		}
		next = receipts[len(receipts)-1].Position + 1
		if err := f.Lineage.CheckCommit(commit); errors.Is(err, ledger.ErrUnknownCharter) {
			return nil, err // this node has yet to copy it
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errFalseCharts, err)
		}
		blocks[height-heights.Low].Receipts = receipts
	}
	return blocks, nil
}

// linkHeaders returns a block for each height, with the header that a tip descends from.
func linkHeaders(tip *ledger.Header, heights disk.Range, encoded [][]byte) ([]chartstore.Block, error) {
	headers := ledger.Headers{}
	for _, e := range encoded {
		h := new(ledger.Header)
		if err := ledger.Unmarshal(e, h); err != nil {
			return nil, fmt.Errorf("%w: %w", errFalseCharts, err)
		}
		headers[h.Hash()] = h
	}
	blocks := make([]chartstore.Block, heights.Len())
	for hash := range headers.Ancestry(tip.Hash()) {
		if h := headers[hash]; h != nil && heights.Has(h.Height) {
			blocks[h.Height-heights.Low].Header = *h
		}
	}
	if slices.ContainsFunc(blocks, func(b chartstore.Block) bool { return b.Header.Height == 0 }) {
		return nil, fmt.Errorf("%w: its headers do not lead from block %d of this node's chain to %v", errFalseCharts, tip.Height, heights)
	}
	return blocks, nil
}
