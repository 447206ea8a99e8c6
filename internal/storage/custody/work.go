package custody

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

const (
	maxUploads          = 3
	maxChecks           = 6
	maxChecksOfUploader = 3
	spanBytes           = 512 << 10

	// Each stand-in waits this long for the node before it, or twice as long as its own uploads take if that is longer.
	leastPatience = time.Second
	mostPatience  = 15 * time.Second
	// A node that says it is at a task is left alone with it for this many waits. If it takes longer, it is not heeded for a while.
	// An upload then gets as long for its check.
	takenWaits = 3

	retryAfter = time.Second
	// A failure is reported for this long after that.
	forgiveAfter = 5 * time.Second
	// A node whose claim proves false is passed over for this long.
	distrustFor = 10 * time.Second
)

// work is this node's uploads and checks.
type work struct {
	doing           []task
	uploads, checks int
	uploadTime      time.Duration // a moving average
	restUntil       time.Time     // after a failure it tells the others to pass it over
}

func (w *work) patience() time.Duration { return min(max(2*w.uploadTime, leastPatience), mostPatience) }

// assign starts the uploads and checks that have become this node's.
func (k *Keeper) assign(ctx context.Context, keepFrom ledger.Height, covered disk.Ranges, now time.Time) {
	offers := slices.DeleteFunc(slices.Collect(maps.Values(k.table)), func(c *claim) bool {
		useful := len(covered.Holes(disk.Range{Low: max(c.Custody.First, keepFrom), High: c.Custody.Tip.Height})) > 0
		return !c.pairedAt.IsZero() || !c.onChain || !useful || k.distrusts(c.uploader(), now)
	})
	slices.SortFunc(offers, func(a, b *claim) int { return a.seenAt.Compare(b.seenAt) })
	for _, c := range offers {
		p, uploader := k.cut.at(c.Custody.Tip.Height), c.uploader()
		free := !c.checking && now.After(c.retryAt) && k.checks < maxChecks && k.colleague(uploader).checks < maxChecksOfUploader
		if free && p != nil && k.hasTurn(k.crew.checkers(p.turn, uploader), int(now.Sub(c.seenAt)/k.patience()), now) &&
			!k.taken(p, task{c.Custody.Tip.Height, true}, now) {
			k.startCheck(ctx, c)
		}
	}

	// A piece is not late merely because it is old, or all would be after an outage. It is late
	// when it holds others up: it is the first that is missing, or a later one is done.
	var doneUpTo ledger.Height
	if n := len(covered); n > 0 {
		doneUpTo = covered[n-1].High
	}
	first := true
	for _, p := range k.cut.pieces {
		holes := covered.Holes(disk.Range{Low: max(p.Low, keepFrom), High: p.High})
		if !p.closed || len(holes) == 0 {
			continue
		}
		if p.dueAt.IsZero() && (first || p.High < doneUpTo) {
			p.dueAt = now
		}
		waits := 0
		if first = false; !p.dueAt.IsZero() {
			waits = int(now.Sub(p.dueAt) / k.patience())
		}
		upload := task{Height: p.High}
		free := !slices.Contains(k.doing, upload) && now.After(p.retryAt) && k.uploads < maxUploads
		// No one else has cause to take a piece that is not due, so a liar that says so is not heeded.
		if free && k.hasTurn(k.crew.order(p.turn), waits, now) && (p.dueAt.IsZero() || !k.taken(p, upload, now)) && !k.offered(p, offers, now) {
			k.startUpload(ctx, p, disk.Range{Low: holes[0].Low, High: p.High})
		}
	}
}

// hasTurn reports whether at most so many of the nodes before this one are able to do the work.
func (k *Keeper) hasTurn(order []ledger.Key, waits int, now time.Time) bool {
	for _, node := range order {
		if node == k.self {
			return waits >= 0 && now.After(k.restUntil)
		} else if k.able(node, now) {
			waits--
		}
	}
	return false
}

// taken reports whether another node says that it is at a task, and has not said so for too long. Without
// this a backlog would have stand-ins and those they stand in for do the same pieces, and so grow.
func (k *Keeper) taken(p *piece, t task, now time.Time) (taken bool) {
	for node, c := range k.colleagues {
		if who := (taker{node: node, check: t.Check}); slices.Contains(c.doing, t) && k.able(node, now) && now.Sub(c.overstayedAt) > distrustFor {
			if p.takenAt[who].IsZero() {
				p.takenAt[who] = now
			}
			if now.Sub(p.takenAt[who]) < takenWaits*k.patience() {
				taken = true
			} else {
				c.overstayedAt = now
			}
		}
	}
	return taken
}

// offered reports whether an upload of the piece has lately begun to wait for its check.
func (k *Keeper) offered(p *piece, offers []*claim, now time.Time) bool {
	return slices.ContainsFunc(offers, func(c *claim) bool {
		who := taker{node: c.uploader(), offer: true}
		if !c.heights().Has(p.High) {
			return false
		} else if p.takenAt[who].IsZero() {
			p.takenAt[who] = c.seenAt
		}
		return now.Sub(p.takenAt[who]) < takenWaits*k.patience()
	})
}

// able is only a hint. The crew are silent while there is no work, and after an outage they
// find the archive one by one. So all get time to speak, from when this node could begin.
func (k *Keeper) able(node ledger.Key, now time.Time) bool {
	c := k.colleague(node)
	return (c.ready && now.Sub(c.heardAt) < silentAfter || now.Sub(k.busySince) < silentAfter) && !k.distrusts(node, now)
}

func (k *Keeper) distrusts(node ledger.Key, now time.Time) bool {
	return now.Sub(k.colleague(node).falseAt) < distrustFor
}

// start tells the crew of a task. It runs the slow part on a goroutine of its own, and then done under the lock.
func (k *Keeper) start(ctx context.Context, t task, slow func(context.Context) error, done func(error)) {
	k.doing = append(k.doing, t)
	k.send(maps.Keys(k.crew.hospitals))
	k.tasks.Go(func() {
		bounded, cancel := context.WithTimeout(ctx, transferTimeout)
		defer cancel()
		if err := slow(bounded); ctx.Err() == nil {
			k.mu.Lock()
			defer k.mu.Unlock()
			i := slices.Index(k.doing, t)
			k.doing = slices.Delete(k.doing, i, i+1)
			done(err)
			k.poke()
		}
	})
}

func (k *Keeper) startUpload(ctx context.Context, p *piece, heights disk.Range) {
	k.uploads++
	began, marker := time.Now(), k.claimsMarker
	var custody ledger.Custody
	k.start(ctx, task{Height: p.High}, func(ctx context.Context) (err error) {
		custody, err = k.upload(ctx, marker, heights)
		return err
	}, func(err error) {
		k.uploads--
		switch {
		case errors.Is(err, errUnreadable): // history and the gatherer report that
			p.retryAt = time.Now().Add(retryAfter)
		case err != nil:
			k.fail(err)
		default:
			// It tries again only if no one checks the piece for long, for the object may have been lost.
			p.retryAt = time.Now().Add(distrustFor + 2*k.patience())
			k.uploadTime += (time.Since(began) - k.uploadTime) / 4
			k.report(failing, nil)
			k.sign(custody)
		}
	})
}

func (k *Keeper) fail(err error) {
	k.restUntil, k.toldAt = time.Now().Add(retryAfter), time.Time{}
	k.report(failing, fmt.Errorf("the archive is failing, so no disk can be freed: %w", err))
}

var errUnreadable = errors.New("no node can give the blocks")

// upload puts blocks in the archive as one piece, which goes on to the first certified block.
func (k *Keeper) upload(ctx context.Context, marker ledger.Hash, heights disk.Range) (ledger.Custody, error) {
	custody := ledger.Custody{Marker: marker, First: heights.Low}
	var spans archive.Spans
	for next := heights.Low; next <= heights.High; next = spans[len(spans)-1].Certificate.Tip.Height + 1 {
		span, err := k.config.Read(ctx, next, k.bytesToRead(disk.Range{Low: next, High: heights.High}))
		if err != nil {
			return custody, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		if spans = append(spans, *span); span.Certificate.Tip.Height >= heights.High {
			custody.Tip = span.Blocks[heights.High-next].Tip()
		}
	}
	name, err := k.archive.Put(ctx, marker, k.config.Lineage, spans)
	custody.Through, custody.Era, custody.Bytes, custody.Object = name.High, name.Era, name.Bytes, name.Hash
	return custody, err
}

// bytesToRead bounds a read so that it makes one span, and does not stray far into the next piece.
func (k *Keeper) bytesToRead(heights disk.Range) (bytes int) {
	for h := heights.Low; h <= heights.High && bytes < spanBytes; h++ {
		b, err := k.config.Outline(h)
		if err != nil {
			return spanBytes
		}
		bytes += store.WholeBytes(b)
	}
	return min(bytes, spanBytes)
}

func (k *Keeper) startCheck(ctx context.Context, c *claim) {
	uploader := k.colleague(c.uploader())
	c.checking, k.checks, uploader.checks = true, k.checks+1, uploader.checks+1
	k.start(ctx, task{c.Custody.Tip.Height, true}, func(ctx context.Context) error { return k.check(ctx, &c.Custody) }, func(err error) {
		c.checking, k.checks, uploader.checks = false, k.checks-1, uploader.checks-1
		switch {
		case archive.Lacks(err):
			uploader.falseAt, c.retryAt = time.Now(), time.Now().Add(transferTimeout)
			k.config.Logger.Warn("a node signed for a piece that the archive does not have", "node", k.crew.membership.NameOf(c.uploader()), "err", err)
		case err != nil:
			k.fail(err)
		case k.table[c.Custody] == c:
			k.report(failing, nil)
			k.sign(c.Custody)
		}
	})
}

// check reads a piece back, and verifies all of it. The claim's tip is known to be on this node's chain.
func (k *Keeper) check(ctx context.Context, c *ledger.Custody) error {
	name := archive.Name{Range: disk.Range{Low: c.First, High: c.Through}, Era: c.Era, Bytes: c.Bytes, Hash: c.Object}
	p, err := k.reader.Get(ctx, name, archive.WithBodies)
	if err == nil && p.Proposal(c.Tip.Height).Tip() != c.Tip {
		err = fmt.Errorf("%w: it is not of the blocks that were signed for", archive.ErrDamaged)
	}
	if markerErr := k.archive.CheckMarker(ctx, c.Marker); markerErr != nil {
		return errors.New(markerErr.Error()) // whatever is wrong with the place is no fault of the uploader
	}
	return err
}
