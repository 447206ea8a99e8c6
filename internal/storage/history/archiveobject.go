package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

const (
	archiveTimeout       = time.Minute // for one archive object
	cachedArchiveObjects = 4           // also how many readers may download at once
)

var errNotArchived = errors.New("the archive does not have it")

// A archiveObjectCache keeps the last verified archive objects, since readers take them in small steps.
type archiveObjectCache struct {
	downloads      *semaphore.Weighted
	mu             sync.Mutex
	archiveObjects []archive.Spans // oldest first
}

func (c *archiveObjectCache) find(height ledger.Height) archive.Spans {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, spans := range c.archiveObjects {
		if spans.Heights().Has(height) {
			return spans
		}
	}
	return nil
}

func (c *archiveObjectCache) add(spans archive.Spans) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.archiveObjects = append(slices.Delete(c.archiveObjects, 0, max(0, len(c.archiveObjects)+1-cachedArchiveObjects)), spans)
}

// archiveObjectAt returns a verified archive object that has the block at height.
func (h *History) archiveObjectAt(ctx context.Context, height ledger.Height) (archive.Spans, error) {
	if spans := h.archiveObjects.find(height); spans != nil {
		return spans, nil
	}
	if err := h.archiveObjects.downloads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.archiveObjects.downloads.Release(1)
	spans, err := fromArchive(ctx, h, height, h.download)
	if err == nil {
		h.archiveObjects.add(spans)
	}
	return spans, err
}

// fromArchive tries read on each archive object that has the block at height.
func fromArchive[T any](ctx context.Context, h *History, height ledger.Height, read func(context.Context, store.Range) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	var none T
	archiveObjects, err := h.archive.From(ctx, height)
	if err != nil {
		return none, fmt.Errorf("the archive cannot be listed: %w", err)
	}
	failure := errNotArchived
	for _, archiveObject := range archiveObjects {
		if !archiveObject.Has(height) {
			continue
		}
		v, err := read(ctx, archiveObject)
		if err == nil {
			return v, nil
		}
		failure = fmt.Errorf("the archive's copy of %v cannot be used: %w", archiveObject, err)
	}
	return none, failure
}

// download returns an archive object's blocks, verified.
func (h *History) download(ctx context.Context, archiveObject store.Range) (archive.Spans, error) {
	spans, err := h.archive.Entries(ctx, archiveObject)
	if err != nil {
		return nil, err
	}
	var checks []func() error
	next := archiveObject.Low
	for i := range spans {
		span, from := &spans[i], next
		checks = append(checks, func() error { return h.checkWholeSpan(span, from) })
		if i > 0 && len(span.Blocks) > 0 && span.Blocks[0].Parent != spans[i-1].Certificate.Tip.Hash {
			return nil, fmt.Errorf("block %d does not follow the one before it", next)
		}
		next = span.Certificate.Tip.Height + 1
	}
	if err := checkAll(checks); err != nil {
		return nil, err
	}
	if next != archiveObject.High+1 {
		return nil, errors.New("it does not hold the blocks that its name says")
	}
	return spans, nil
}

// evidenceOf returns an archive object's proposals, the charters of the rounds that
// begin in it, and its last certificate of each round.
func (h *History) evidenceOf(spans archive.Spans) *store.Evidence {
	e := new(store.Evidence)
	for i, span := range spans {
		for _, b := range span.Blocks {
			if charter := h.config.Lineage.Charter(b.Charter); charter != nil && charter.Base.Height+1 == b.Height {
				e.Charters = append(e.Charters, charter)
			}
			e.Proposals = append(e.Proposals, b.Proposal)
		}
		if i == len(spans)-1 || spans[i+1].Certificate.Tip.Round != span.Certificate.Tip.Round {
			e.Certificates = append(e.Certificates, span.Certificate)
		}
	}
	return e
}
