package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Protocol versions 7 and 8 sealed old headers into tiles. No tile is made any more. But the tiles have the only copy of the
// headers from before a log had an archive, so each store's are read back in turn, and mended from the other stores.

// sealedChore goes round the tiles from a place of its own.
type sealedChore struct {
	store *Store
	next  ledger.Height
}

func newSealed(s *Store) chore { return (&sealedChore{store: s}).step }

func (c *sealedChore) step(ctx context.Context, w *watch) time.Duration {
	below, others := w.status.Membership.Custody.EvidenceFrom, c.store.present()
	if below <= 1 || len(others) == 0 {
		return disk.LeastScrubPause
	} else if c.next == 0 {
		c.next = 1 + rand.N(below-1) //nolint:gosec // any place will do
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	from := others[rand.N(len(others))] //nolint:gosec // any will do
	var bytes uint64
	tile := archive.TileOf(below)
	for n, err := range from.archive.SealedIn(ctx, ranges.Range{Low: archive.TileOf(c.next).Low, High: below - 1}) {
		if err != nil || n.Low > tile.High {
			break
		}
		tile = archive.TileOf(n.Low)
		bytes += n.Bytes
		if c.store.checkMarker(ctx, w.marker) == nil {
			_, _ = c.store.archive.CopyObject(ctx, from.archive, archive.Object{Kind: archive.Headers, Name: n}) // the next round tries again
		}
	}
	c.next = tile.High + 1
	if c.next >= below {
		c.next = 1
	}
	return max(evidencePause, pace.TimeFor(float64(bytes)*float64(w.acceptors), c.store.config.ScrubRate/busyShare))
}
