package archiver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// keptCharters is how far one acceptor has read the lineage back from the archive.
type keptCharters struct {
	through ledger.Round // the line up to this round was there
	anchor  ledger.Hash  // and this anchor
	until   time.Time    // after this it reads the whole line again
}

// keepCharters sees to it that the archive has every charter and anchor of the log's line. An uploader stores those that its segment
// needs. But it may lie, anchors come later, objects get lost, and an archive that replaces another has none of the older ones.
func (k *Keeper) keepCharters(ctx context.Context) time.Duration {
	status, watching := k.tending()
	kept := &k.charters
	began := time.Now()
	if !watching {
		*kept = keptCharters{}
		k.report(unchartered, nil)
		return max(k.rest(status), choreEvery)
	}
	anchor := k.config.Lineage.LatestAnchor()
	if began.After(kept.until) || anchor.Hash != kept.anchor {
		*kept = keptCharters{anchor: anchor.Hash}
	}
	head := status.Committed
	for hash := head.Charter; hash != k.config.Lineage.ID(); {
		c := k.config.Lineage.Charter(hash)
		if c == nil {
			break // this node is still copying its own lineage, or has lost some of it. Others look too
		}
		had, err := k.keepCharter(ctx, status.Membership.Archive, c)
		if err != nil {
			*kept = keptCharters{}
			return choreEvery
		} else if had && !kept.through.Less(c.Round) {
			break
		}
		hash = c.Base.Charter
		await.Sleep(ctx, busyTick)
	}
	if kept.until.IsZero() {
		kept.until = time.Now().Add(min(max(listingLasts, restFactor*time.Since(began)), disk.LongestScrubPause))
	}
	kept.through = head.Round
	return rand.N(snapshotEvery) //nolint:gosec // any spread will do
}

func (k *Keeper) keepCharter(ctx context.Context, marker ledger.Hash, c *ledger.Charter) (had bool, err error) {
	bounded, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	had, err = k.archive.KeepCharter(bounded, marker, k.config.Lineage, c)
	// If the whole archive is away, that is another problem.
	if err != nil && k.checkMarker(ctx, marker, false) == nil {
		k.report(unchartered, fmt.Errorf("the archive is failing to keep the charters, without which it cannot be read alone: %w", err))
	} else {
		k.report(unchartered, nil)
	}
	return had, err
}
