package archiver

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
)

// At protocol version 6 each acceptor scrubs by itself, and the log records nothing of it.

// listAlone lists the whole archive, over and over. That finds what has been deleted or cut short.
func (k *Keeper) listAlone(ctx context.Context, status *paxos.Status) time.Duration {
	s := &k.scrub
	owed := k.owed(status, archive.Evidence)
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	heights := disk.Range{Low: max(s.listNext, owed.Low), High: owed.High}.Bottom(listBlocks)
	if k.list(ctx, status, heights) != nil {
		return disk.LeastScrubPause
	}
	s.listed.Store(true)
	s.listNext = heights.High + 1
	if heights.High == owed.High {
		s.listNext = 0
		return max(disk.LeastScrubPause, restFactor*time.Since(began))
	}
	return max(busyTick, restFactor*time.Since(began))
}

// readAlone reads and verifies the whole archive, over and over. A large one takes long, so each node begins at a place of its own.
func (k *Keeper) readAlone(ctx context.Context, status *paxos.Status) time.Duration {
	s := &k.scrub
	owed := k.owed(status, archive.Evidence)
	if s.readBegan.IsZero() {
		s.readBegan = time.Now()
		s.readNext = owed.Low + rand.N(owed.High-owed.Low+1) //nolint:gosec // any place will do
	} else if s.readNext == 0 {
		s.readBegan = time.Now()
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	at := max(s.readNext, owed.Low)
	next, bytes, _, err := k.lookAt(ctx, status, at)
	s.readNext = next
	k.noteScrubbed(err)
	if err != nil {
		return disk.LeastScrubPause
	} else if next > owed.High {
		s.readNext = 0
		return min(max(disk.LeastScrubPause, restFactor*time.Since(s.readBegan)), disk.LongestScrubPause)
	}
	return max(busyTick, pace.TimeFor(float64(bytes*len(status.Charter.Acceptors)), scrubBytesPerSecond))
}
