package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// anchorPoll is how often a node asks a peer for a newer anchor. The registrar tells only a few nodes.
	anchorPoll       = 10 * time.Second
	charterPageBytes = 512 << 10
	// maxCharterRereads bounds what one step asks of a disk that is still failing.
	maxCharterRereads = 16
	// A charter that is lost again waits ever longer to be put back again, or a disk that takes writes and fails reads would fill.
	firstPutBackWait   = time.Second
	longestPutBackWait = 5 * time.Minute
)

// A lineageFill keeps the node's lineage whole. A newcomer starts from an anchor, and copies the charters before
// it here, newest first: each is named by the one after, so no signature needs checking and no peer is trusted.
type lineageFill struct {
	*History
	below   ledger.Hash  // the lowest charter so far, while a gap is being filled
	whole   ledger.Round // the lineage has no gap up to this round
	askedAt time.Time    // for an anchor
	putBack map[ledger.Hash]putBack
}

// A putBack says when a lost charter may next be written.
type putBack struct {
	waits pace.Backoff[time.Duration]
	next  time.Time
}

func (f *lineageFill) mayPutBack(hash ledger.Hash) bool {
	return !time.Now().Before(f.putBack[hash].next)
}

// put stores verified charters, and notes which of them replace a lost copy.
func (f *lineageFill) put(lost []ledger.Hash, charters ...*ledger.Charter) error {
	if err := f.store.FillCharters(charters...); err != nil {
		return err
	}
	for _, c := range charters {
		if hash := c.Hash(); slices.Contains(lost, hash) {
			p, again := f.putBack[hash]
			if !again {
				p.waits = pace.NewBackoff(firstPutBackWait, longestPutBackWait)
			}
			p.next = time.Now().Add(p.waits.Next())
			f.putBack[hash] = p
		}
	}
	return nil
}

func (f *lineageFill) step(ctx context.Context) time.Duration {
	lineage := f.config.Lineage
	head := f.config.Status().Committed
	if head.Height == 0 {
		return f.unhurried(follow.BusyRest)
	}
	f.mendLost()
	if f.below == (ledger.Hash{}) {
		f.below = head.Charter
	}
	missing, gap := lineage.Gap(f.below, f.whole)
	f.lineageWhole.Store(!gap)
	self := f.self()
	if self == nil {
		return f.unhurried(follow.BusyRest)
	}
	if gap { // even at a spare, which serves old receipts and answers resends
		if f.fill(ctx, missing) != nil {
			return follow.SlowPoll
		}
		return f.config.Link.In.Reserve(charterPageBytes)
	}
	if f.below == head.Charter {
		f.whole = head.Round
	}
	f.below = (ledger.Hash{})
	if !self.HasRole() && !self.Replica {
		return f.unhurried(follow.BusyRest)
	}
	if time.Since(f.askedAt) > anchorPoll && lineage.LatestAnchor().Round.Less(head.Round) {
		f.askedAt = time.Now()
		f.askForAnchor(ctx)
	}
	return f.unhurried(follow.SlowPoll)
}

// mendLost gets back the charters that the store has lost, from memory or by reading them again. Those that are left make a gap.
// The disk must be tried again, since every peer may have failed to read the same charter.
func (f *lineageFill) mendLost() {
	lineage, charters := f.config.Lineage, f.store.CharterStore()
	rereads := 0
	for _, hash := range charters.Lost() { // in no order, so that a bad sector does not hide the rest for good
		c := lineage.Charter(hash)
		waits := !f.mayPutBack(hash)
		if (c == nil || waits) && rereads < maxCharterRereads {
			rereads++
			if charters.Load(hash) != nil {
				continue
			}
		}
		if c == nil || !waits && f.put([]ledger.Hash{hash}, c) != nil {
			f.whole = ledger.Round{}
			f.below = ledger.Hash{}
		}
	}
	if links := charters.Regained(); len(links) > 0 {
		lineage.Recall(charters, links...)
	}
}

func (f *lineageFill) fill(ctx context.Context, missing ledger.Hash) error {
	if !f.mayPutBack(missing) {
		return blockstore.ErrMissing // mendLost reads the last copy again meanwhile
	}
	lineage := f.config.Lineage
	r := request{Heights: blockstore.Range{Low: 1, High: 1}, Hash: missing, MaxBytes: charterPageBytes}
	page, err := ask(ctx, f.History, askCharters, r, func(page *blockstore.Evidence) error {
		if len(page.Charters) == 0 {
			return errors.New("it holds no charter")
		}
		return lineage.CheckAncestors(missing, page.Charters)
	})
	if err != nil && f.archive != nil { // every node that had them may have left
		page, err = f.archived(ctx, missing)
	}
	if err == nil {
		err = f.put(f.store.CharterStore().Lost(), page.Charters...)
	}
	if err != nil {
		return err
	}
	links := make([]ledger.Link, len(page.Charters))
	for i, c := range page.Charters {
		links[i] = c.Link()
	}
	lineage.Recall(f.store.CharterStore(), links...)
	f.below = links[len(links)-1].Hash
	return nil
}

// archived returns from the archive what a peer would: the missing charter, and some of those before it.
func (f *lineageFill) archived(ctx context.Context, missing ledger.Hash) (*blockstore.Evidence, error) {
	lineage := f.config.Lineage
	height := f.config.Status().Committed.Height
	for c := lineage.Charter(f.below); c != nil && c.Base.Height > 0; c = lineage.Charter(c.Base.Charter) {
		height = c.Base.Height
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	page := new(blockstore.Evidence)
	for hash, room := missing, charterPageBytes; room > 0 && !lineage.Has(ledger.Link{Hash: hash}); {
		c, err := f.archive.Charter(ctx, hash, height)
		if err != nil && len(page.Charters) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		page.Charters = append(page.Charters, c)
		room -= ledger.Size(c)
		hash = c.Base.Charter
		height = c.Base.Height
	}
	if len(page.Charters) == 0 {
		return nil, blockstore.ErrMissing // it has come meanwhile
	}
	return page, lineage.CheckAncestors(missing, page.Charters)
}

// askForAnchor asks one peer, which answers with its latest anchor unless that is this node's.
func (f *lineageFill) askForAnchor(ctx context.Context) {
	r := request{Heights: blockstore.Range{Low: 1, High: 1}, Hash: f.config.Lineage.LatestAnchor().Hash}
	_, _ = ask(ctx, f.History, askAnchor, r, func(page *blockstore.Evidence) error { // it asks again at the next poll
		if len(page.Charters) == 0 {
			return nil
		}
		return f.AddAnchor(page.Charters[0]) // a peer that is ahead, or lying, must not stay the one that is asked
	})
}

// AddAnchor verifies the anchor of a charter that this node has, and keeps it.
func (h *History) AddAnchor(c *ledger.Charter) error {
	link := c.Link()
	switch lineage := h.config.Lineage; {
	case !link.Anchored:
		return errors.New("the charter has no anchor")
	case !lineage.Has(ledger.Link{Hash: link.Hash}):
		return fmt.Errorf("%w %v: this node may be behind", ledger.ErrUnknownCharter, link.Hash)
	default:
		if err := lineage.Add(c); err != nil {
			return err
		}
	}
	return h.store.FillCharters(c)
}

// charters answers askCharters and askAnchor.
func (h *History) charters(in *incoming, maxBytes int) (*blockstore.Evidence, error) {
	lineage := h.config.Lineage
	e := new(blockstore.Evidence)
	if in.Kind == askCharters {
		e.Charters = lineage.Ancestors(in.Hash, maxBytes)
		if len(e.Charters) == 0 {
			return nil, blockstore.ErrMissing
		}
	} else if latest := lineage.LatestAnchor().Hash; latest != in.Hash {
		if c := lineage.Charter(latest); c != nil {
			e.Charters = append(e.Charters, c)
		}
	}
	return e, nil
}
