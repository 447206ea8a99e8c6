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
	return r.learnWith(ctx, block, r.storedLine(ctx, block))
}

func (r *Reader) learnWith(ctx context.Context, block *ledger.Header, stored []*ledger.Charter) error {
	for c := range r.lineage.VerifiedAhead(stored) {
		_ = r.lineage.Add(c) // LearnLine looks again for what this leaves out, and reports any failure
	}
	return r.LearnLine(ctx, block, 1)
}

// storedLine returns a block's charters, oldest first, from the newest that the lineage lacks down as far as they are stored.
// Hashes link them to the block, and no more is verified.
func (r *Reader) storedLine(ctx context.Context, block *ledger.Header) (line []*ledger.Charter) {
	if missing, gap := r.lineage.Gap(block.Charter, ledger.Round{}); gap && block.Height > 0 {
		stored := r.storedCharters(ctx)
		for c := stored[missing]; c != nil; c = stored[c.Base.Charter] {
			line = append(line, c)
		}
	}
	slices.Reverse(line)
	return line
}

// lineToAudit returns a block's charters, oldest first. The auditor verifies them all, so the reader does only if it must search for some.
func (r *Reader) lineToAudit(ctx context.Context, block *ledger.Header) ([]*ledger.Charter, error) {
	stored := r.storedLine(ctx, block)
	if len(stored) > 0 && stored[0].Base.Charter == r.lineage.ID() {
		return append(stored, r.lineage.Path(block.Charter, ledger.Round{})...), nil
	}
	err := r.learnWith(ctx, block, stored)
	return r.lineage.Path(block.Charter, ledger.Round{}), err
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
			bounded, cancel := context.WithTimeout(unvouched(ctx), ReadTimeout)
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
