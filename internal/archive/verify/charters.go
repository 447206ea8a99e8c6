package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// chartersChore sees to it that a store has every charter and anchor of the log's line. An uploader stores those that its
// segment needs. But it may lie, anchors come later, objects get lost, and a new store has none of the older ones.
type chartersChore struct {
	store *Store

	through ledger.Round // the line up to this round was there
	anchor  ledger.Hash  // and this anchor
	until   time.Time    // after this the whole line is read again
}

func newCharters(s *Store) chore { return (&chartersChore{store: s}).step }

func (c *chartersChore) step(ctx context.Context, w *watch) time.Duration {
	s, lineage, began := c.store, c.store.config.Lineage, time.Now()
	if anchor := lineage.LatestAnchor().Hash; began.After(c.until) || anchor != c.anchor {
		*c = chartersChore{store: s, anchor: anchor}
	}
	head := w.status.Committed
	for hash := head.Charter; hash != lineage.ID(); await.Sleep(ctx, stepPause) {
		charter := lineage.Charter(hash)
		if charter == nil {
			break // this node is still copying its own lineage, or has lost some of it. Others look too
		}
		had, err := bounded(ctx, func(ctx context.Context) (bool, error) { return s.archive.KeepCharter(ctx, w.marker, lineage, charter) })
		if err != nil {
			err = fmt.Errorf("the archive is failing to keep the charters, without which it cannot be read alone: %w", err)
			s.problems.set(unchartered, s.unlessAway(ctx, w.marker, err))
			*c = chartersChore{store: s}
			return choreEvery
		} else if had && !c.through.Less(charter.Round) {
			break
		}
		hash = charter.Base.Charter
	}
	s.problems.set(unchartered, nil)
	if c.until.IsZero() {
		c.until = time.Now().Add(min(max(leastLasting, restFactor*time.Since(began)), disk.LongestScrubPause))
	}
	c.through = head.Round
	return rand.N(snapshotEvery) //nolint:gosec // any spread will do
}
