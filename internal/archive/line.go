package archive

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/ledger"
)

const (
	chartersAtOnce = 32
	// maxLineBytes bounds the charters that are read in bulk. It is five times those of eleven years.
	maxLineBytes = 1 << 30
)

// LearnWholeLine is [Reader.LearnLine] down to genesis. Each charter names the one before, so following them costs two round
// trips each, and an old log has tens of thousands. This reads all that are stored, many at once, and then follows them in memory.
func (r *Reader) LearnWholeLine(ctx context.Context, block *ledger.Header) error {
	if missing, gap := r.lineage.Gap(block.Charter, ledger.Round{}); gap && block.Height > 0 {
		stored := r.storedCharters(ctx)
		var line []*ledger.Charter
		for c := stored[missing]; c != nil; c = stored[c.Base.Charter] {
			line = append(line, c)
		}
		for _, c := range slices.Backward(line) {
			_ = r.lineage.Add(c) // LearnLine looks again for what this leaves out, and reports any failure
		}
	}
	return r.LearnLine(ctx, block, 1)
}

// storedCharters returns the charters that it can read, by their hashes. Only their anchors are verified.
func (r *Reader) storedCharters(ctx context.Context) map[ledger.Hash]*ledger.Charter {
	var mu sync.Mutex
	stored := map[ledger.Hash]*ledger.Charter{}
	var reads errgroup.Group
	reads.SetLimit(chartersAtOnce)
	var bytes uint64
	_ = r.archive.each(ctx, charters, 0, func(n Name) bool {
		reads.Go(func() error {
			bounded, cancel := context.WithTimeout(ctx, ReadTimeout)
			defer cancel()
			c := new(ledger.Charter)
			if err := r.archive.get(bounded, charters, n, c); err != nil || !r.soundAnchor(c) {
				return err
			}
			hash := c.Hash()
			mu.Lock()
			defer mu.Unlock()
			if stored[hash] == nil || c.Anchor != nil {
				stored[hash] = c
			}
			return nil
		})
		bytes += n.Bytes
		return bytes < maxLineBytes && ctx.Err() == nil
	})
	_ = reads.Wait()
	return stored
}
