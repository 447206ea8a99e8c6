package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// These bound the segments in flight.
	maxUploads          = 5
	maxChecks           = 10
	maxChecksOfUploader = 3
	spanBytes           = 512 << 10

	// taskTimeout is the last resort. A task ends sooner when another node has done it, or the archive is found to be away.
	taskTimeout = 10 * time.Minute
	// An upload is given up when this many checkers have got nowhere with it. One alone may be at fault itself.
	maxSlowCheckers = 2

	// A failure is reported for this long after that.
	forgiveAfter = 5 * time.Second
	// A node that has fallen far behind takes no work for this long. One whose claim has proved false is not believed for as long.
	backOffFor = 10 * time.Second
)

// work is this node's uploads and checks.
type work struct {
	running         []*task
	uploads, checks int
	backoffUntil    time.Time // until then it tells the others to pass it over
	excused         bool      // and while this is set
}

// A task is an upload or a check that is under way here.
type task struct {
	heights disk.Range
	cancel  context.CancelFunc
}

// assign follows the turns, and starts the uploads and checks that are this node's.
func (k *Keeper) assign(ctx context.Context, keepFrom ledger.Height, covered disk.Ranges, now time.Time) {
	missing := func(heights disk.Range) disk.Ranges {
		return covered.Holes(disk.Range{Low: max(heights.Low, keepFrom), High: heights.High})
	}
	for _, t := range k.running {
		if len(missing(t.heights)) == 0 {
			t.cancel()
		}
	}
	claims := slices.DeleteFunc(slices.Collect(maps.Values(k.table)), func(c *claim) bool { return !c.onChain || k.cut.at(c.Attestation.Tip.Height) == nil })
	slices.SortFunc(claims, func(a, b *claim) int { return a.seenAt.Compare(b.seenAt) })

	for _, p := range k.cut.segments {
		p.upload.follow(k.archivers, func() []ledger.Key { return k.archivers.order(p.number) }, now)
		if !p.closed {
			p.upload.give(0, now) // its first turn is yet to begin
			continue
		}
		holes := missing(p.Range)
		p.covered = len(holes) == 0
		k.noteOffer(p, claims, holes, now)
	}
	for _, c := range claims {
		c.check.follow(k.archivers, func() []ledger.Key {
			return k.archivers.checkers(k.cut.at(c.Attestation.Tip.Height).number, c.uploader())
		}, now)
		if !c.check.done && !c.pairedAt.IsZero() {
			k.finish(&c.check, c.Signatures[len(c.Signatures)-1].By, c.pairedAt)
		}
	}

	for _, c := range claims {
		if !c.check.done && len(missing(c.heights())) > 0 {
			k.assignCheck(ctx, c, now)
		}
	}
	for _, p := range k.cut.segments {
		if holes := missing(p.Range); p.closed && !p.upload.done && len(holes) > 0 {
			k.assignUpload(ctx, p, disk.Range{Low: holes[0].Low, High: p.High}, now)
		}
	}
}

// noteOffer keeps track of whether a segment has been uploaded. Only a node that has had the turn is
// believed, so that a liar can hold up no segment but its own.
func (k *Keeper) noteOffer(p *segment, claims []*claim, holes disk.Ranges, now time.Time) {
	if c := p.offer; c != nil && len(holes) > 0 && (k.table[c.Attestation] != c || c.check.slow >= maxSlowCheckers) {
		p.reject(p.upload.index+1, now)
	}
	if p.upload.done {
		return
	}
	i := slices.IndexFunc(claims, func(c *claim) bool {
		_, hadTurn := p.upload.turns[c.uploader()]
		fillsHole := len(holes) == 0 || c.heights().Has(holes[0].Low)
		return hadTurn && !c.rejected && c.Attestation.Tip.Height == p.High && fillsHole
	})
	if i >= 0 {
		p.offer = claims[i]
		k.finish(&p.upload, p.offer.uploader(), p.offer.seenAt)
	}
}

// reject gives up a segment's upload, and gives the turn to a place in the rota.
func (p *segment) reject(next int, now time.Time) {
	delete(p.upload.turns, p.offer.uploader())
	p.offer.rejected = true
	p.offer = nil
	p.upload.done = false
	p.upload.give(next, now)
}

// neighbours returns one duty of each segment after the one with a height. For the last segment it returns those before, the nearest first.
func (k *Keeper) neighbours(height ledger.Height, of func(*segment) *duty) []*duty {
	var earlier, later []*duty
	for _, p := range k.cut.segments {
		switch d := of(p); {
		case d == nil:
		case p.Low > height:
			later = append(later, d)
		case p.High < height:
			earlier = append(earlier, d)
		}
	}
	if len(later) > 0 {
		return later
	}
	slices.Reverse(earlier)
	return earlier
}

// uploadOf returns nil for a segment that says nothing of how long an upload takes: it has no entry yet, or was uploaded out of turn.
func uploadOf(p *segment) *duty {
	if !p.closed && p.seenAt.IsZero() || p.covered && !p.upload.done {
		return nil
	}
	return &p.upload
}

func checkOf(p *segment) *duty {
	if p.offer == nil || p.covered && !p.offer.check.done {
		return nil
	}
	return &p.offer.check
}

// mayBegin reports whether this node should begin a duty now, if it has room.
func (k *Keeper) mayBegin(d *duty, now time.Time) bool {
	return d.holder() == k.self && k.able(k.self, now) && !d.running && now.After(d.retryAt)
}

func (k *Keeper) assignUpload(ctx context.Context, p *segment, heights disk.Range, now time.Time) {
	farBehind := k.passOn(&p.upload, func() []*duty { return k.neighbours(p.High, uploadOf) }, now)
	if farBehind == k.self && p.upload.running {
		k.standDown(backOffFor) // or it would go on beginning segments that others must do again
	}
	k.sendEnd(p)
	if k.mayBegin(&p.upload, now) && k.uploads < maxUploads {
		k.startUpload(ctx, p, heights)
	}
}

func (k *Keeper) assignCheck(ctx context.Context, c *claim, now time.Time) {
	k.passOn(&c.check, func() []*duty { return k.neighbours(c.Attestation.Tip.Height, checkOf) }, now)
	switch uploader := k.colleague(c.uploader()); {
	case !k.mayBegin(&c.check, now):
	case now.Sub(uploader.falseAt) < backOffFor:
		k.refuse(c, now)
	case k.checks < maxChecks && uploader.checks < maxChecksOfUploader:
		k.startCheck(ctx, c)
	}
}

// refuse has this node upload a segment that was waiting on a false uploader, since no other node knows that it is false.
func (k *Keeper) refuse(c *claim, now time.Time) {
	c.check.retryAt = now.Add(archive.ReadTimeout)
	if p := k.cut.at(c.Attestation.Tip.Height); p != nil && p.offer != nil && p.offer.uploader() == c.uploader() {
		p.reject(max(0, slices.Index(p.upload.rota, k.self)), now)
	}
}

// start runs the slow part of a duty on a goroutine of its own, and then done under the lock.
func (k *Keeper) start(ctx context.Context, d *duty, heights disk.Range, slow func(context.Context) error, done func(error)) {
	bounded, cancel := context.WithTimeout(ctx, taskTimeout)
	t := &task{heights, cancel}
	k.running = append(k.running, t)
	d.running = true
	k.tasks.Go(func() {
		defer cancel()
		err := slow(k.paced(bounded))
		if errors.Is(bounded.Err(), context.Canceled) {
			err = context.Canceled
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.running = slices.DeleteFunc(k.running, func(other *task) bool { return other == t })
		d.running = false
		done(err)
		k.wake.Raise()
	})
}

func (k *Keeper) startUpload(ctx context.Context, p *segment, heights disk.Range) {
	k.uploads++
	marker := k.claimsMarker
	attestation := p.uploaded
	k.start(ctx, &p.upload, heights, func(ctx context.Context) (err error) {
		// The turn comes round again for as long as no one checks the segment. Another copy would not help.
		if attestation.Marker == marker && attestation.First <= heights.Low && k.check(ctx, &attestation) == nil {
			return nil
		}
		attestation, err = k.upload(ctx, marker, heights)
		return err
	}, func(err error) {
		k.uploads--
		p.upload.retryAt = time.Now().Add(choreEvery)
		switch {
		case errors.Is(err, context.Canceled):
		case errors.Is(err, errUnreadable): // history and the body fetcher report that
		case err != nil:
			k.fail(err)
		default:
			if attestation == p.uploaded {
				p.upload.retryAt = time.Now().Add(blindTurn)
			}
			p.uploaded = attestation
			k.report(failing, nil)
			k.sign(attestation)
		}
	})
}

// standDown has the archivers pass this node over for a time.
func (k *Keeper) standDown(d time.Duration) {
	k.backoffUntil = time.Now().Add(d)
	k.toldAt = time.Time{}
}

func (k *Keeper) fail(err error) {
	k.standDown(choreEvery)
	k.report(failing, fmt.Errorf("the archive is failing, so no disk can be freed: %w", err))
}

var errUnreadable = errors.New("no node can give the blocks")

// upload puts blocks in the archive as one segment, which goes on to the first block that it has a certificate for.
func (k *Keeper) upload(ctx context.Context, marker ledger.Hash, heights disk.Range) (ledger.Attestation, error) {
	attestation := ledger.Attestation{Marker: marker, First: heights.Low}
	var spans archive.Spans
	for next := heights.Low; next <= heights.High; next = spans[len(spans)-1].Certificate.Tip.Height + 1 {
		span, err := k.config.Read(ctx, next, k.bytesToRead(disk.Range{Low: next, High: heights.High}))
		if err != nil {
			return attestation, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		spans = append(spans, *span)
		if span.Certificate.Tip.Height >= heights.High {
			attestation.Tip = span.Blocks[heights.High-next].Tip()
		}
	}
	k.endAt(spans, heights.High)
	name, err := k.put(ctx, marker, k.config.Lineage, spans)
	attestation.Through = name.High
	attestation.Era = name.Era
	attestation.Bytes = name.Bytes
	attestation.Object = name.Hash
	return attestation, err
}

// put stores a segment. If the node stops meanwhile it goes on for a little, since readers cannot tell half a segment from damage.
func (k *Keeper) put(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, spans archive.Spans) (archive.Name, error) {
	if err := ctx.Err(); err != nil {
		return archive.Name{}, err
	}
	putting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if k.stopping() {
			select {
			case <-putting.Done():
			case <-time.After(k.grace):
			}
		}
		cancel()
	})()
	name, err := k.archive.Put(putting, marker, lineage, spans)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = fmt.Errorf("storing %v: %w", name.Range, ctx.Err()) // a timeout is a failure, and a cancellation is none
	}
	return name, err
}

// bytesToRead bounds a read so that it makes one span, and does not stray far into the next segment.
func (k *Keeper) bytesToRead(heights disk.Range) (bytes int) {
	for h := heights.Low; h <= heights.High && bytes < spanBytes; h++ {
		b, err := k.config.Outline(h)
		if err != nil {
			return spanBytes
		}
		bytes += blockstore.WholeBytes(b)
	}
	return min(bytes, spanBytes)
}

func (k *Keeper) startCheck(ctx context.Context, c *claim) {
	uploader := k.colleague(c.uploader())
	k.checks++
	uploader.checks++
	k.start(ctx, &c.check, c.heights(), func(ctx context.Context) error { return k.check(ctx, &c.Attestation) }, func(err error) {
		k.checks--
		uploader.checks--
		switch {
		case errors.Is(err, context.Canceled):
		case archive.Unusable(err):
			uploader.falseAt = time.Now()
			k.refuse(c, time.Now())
			k.config.Logger.Warn("a node signed for a segment that the archive does not have", "node", k.archivers.membership.NameOf(c.uploader()), "err", err)
		case err != nil:
			k.fail(err)
		case k.table[c.Attestation] == c:
			k.report(failing, nil)
			k.sign(c.Attestation)
		}
	})
}

// check reads a segment back, and verifies all of it. The claim's tip is known to be on this node's chain.
func (k *Keeper) check(ctx context.Context, c *ledger.Attestation) error {
	name := archive.Name{Range: disk.Range{Low: c.First, High: c.Through}, Era: c.Era, Bytes: c.Bytes, Hash: c.Object}
	p, err := k.reader.Get(ctx, name, archive.WithBodies)
	if err == nil && p.Proposal(c.Tip.Height).Tip() != c.Tip {
		err = fmt.Errorf("%w: it is not of the blocks that were signed for", archive.ErrDamaged)
	}
	if err == nil {
		err = k.checkSpacing(ctx, p)
	}
	if markerErr := k.archive.CheckMarker(ctx, c.Marker); markerErr != nil {
		return errors.New(markerErr.Error()) // whatever is wrong with the place is no fault of the uploader
	}
	return err
}
