package upload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// These bound the segments in flight.
	maxUploads          = 5
	maxChecks           = 10
	maxChecksOfUploader = 3
	spanBytes           = 512 << 10

	// taskTimeout is the last resort. A task ends sooner when another node has done it, or the store is found to be away.
	taskTimeout = 10 * time.Minute
	// An upload is given up when this many turns to check it have got nowhere. One alone may be at fault itself.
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
	failure         error
}

// A task is an upload or a check that is under way here.
type task struct {
	heights disk.Range
	cancel  context.CancelFunc
}

// assign follows the turns, and starts the uploads and checks that are this node's.
func (u *Uploader) assign(ctx context.Context, from ledger.Height, covered disk.Ranges, now time.Time) {
	missing := func(heights disk.Range) disk.Ranges {
		return covered.Holes(disk.Range{Low: max(heights.Low, from), High: heights.High})
	}
	for _, t := range u.running {
		if len(missing(t.heights)) == 0 {
			t.cancel()
		}
	}
	claims := slices.DeleteFunc(slices.Collect(maps.Values(u.table)), func(c *claim) bool { return !c.onChain || u.cut.at(c.Attestation.Tip.Height) == nil })
	slices.SortFunc(claims, func(a, b *claim) int { return a.seenAt.Compare(b.seenAt) })

	for _, p := range u.cut.segments {
		p.upload.follow(u.archivers, func() []ledger.Key { return u.archivers.ForSegment(p.earlier).Order(p.number) }, now)
		if !p.closed {
			p.upload.give(0, now) // its first turn is yet to begin
			continue
		}
		holes := missing(p.Range)
		p.covered = len(holes) == 0
		u.noteOffer(p, claims, holes, now)
	}
	u.noteUrgent(now)
	for _, c := range claims {
		c.check.follow(u.archivers, func() []ledger.Key {
			p := u.cut.at(c.Attestation.Tip.Height)
			return u.archivers.ForSegment(p.earlier).Checkers(p.number, c.heights(), c.signers()...)
		}, now)
		if !c.check.done && !c.pairedAt.IsZero() {
			u.finish(&c.check, c.Signatures[len(c.Signatures)-1].By, c.pairedAt)
		}
	}

	for _, c := range claims {
		if !c.check.done && len(missing(c.heights())) > 0 {
			u.assignCheck(ctx, c, now)
		}
	}
	for _, p := range u.cut.segments {
		if holes := missing(p.Range); p.closed && !p.upload.done && len(holes) > 0 {
			u.assignUpload(ctx, p, disk.Range{Low: holes[0].Low, High: p.High}, now)
		}
	}
}

// noteUrgent marks the duties of the oldest segment that is missing, once disks are filling for want of it.
func (u *Uploader) noteUrgent(now time.Time) {
	i := slices.IndexFunc(u.cut.segments, func(p *segment) bool { return !p.covered })
	if i < 0 {
		return
	}
	if p := u.cut.segments[i]; !p.seenAt.IsZero() && now.Sub(p.seenAt) > archive.MaxLag {
		p.upload.urgent = true
		if p.offer != nil {
			p.offer.check.urgent = true
		}
	}
}

// noteOffer keeps track of whether a segment has been uploaded. Only a node that has had the turn is
// believed, so that a liar can hold up no segment but its own.
func (u *Uploader) noteOffer(p *segment, claims []*claim, holes disk.Ranges, now time.Time) {
	if c := p.offer; c != nil && len(holes) > 0 && (u.table[c.Attestation] != c || u.goesUnchecked(c, now)) {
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
		u.finish(&p.upload, p.offer.uploader(), p.offer.seenAt)
	}
}

// goesUnchecked reports whether an upload should be given up for want of a check.
func (u *Uploader) goesUnchecked(c *claim, now time.Time) bool {
	if c.check.slow >= maxSlowCheckers {
		return true
	}
	anotherCould := func(node ledger.Key) bool { return u.able(node, now) && u.canBeChecked(node, now) }
	return !c.check.done && now.Sub(c.seenAt) > leastTurn && !u.canBeChecked(c.uploader(), now) && slices.ContainsFunc(u.workers, anotherCould)
}

// reject gives up a segment's upload, and gives the turn to a place in the rota.
func (p *segment) reject(next int, now time.Time) {
	delete(p.upload.turns, p.offer.uploader())
	p.offer.rejected = true
	p.offer = nil
	p.upload.done = false
	p.upload.give(next, now)
}

// neighbours returns one duty of each of the nearest segments after the one with a height. For the last segment it returns those before, the nearest first.
// Each tick asks this of every duty that is late, so it must not grow with the backlog.
func (u *Uploader) neighbours(height ledger.Height, of func(*segment) *duty) (duties []*duty) {
	segments := u.cut.segments
	collect := func(from, step int) {
		for i := from; 0 <= i && i < len(segments) && len(duties) < maxNeighbours; i += step {
			if d := of(segments[i]); d != nil && !segments[i].Has(height) {
				duties = append(duties, d)
			}
		}
	}
	at := u.cut.search(height)
	collect(at, 1)
	if len(duties) == 0 {
		collect(at-1, -1)
	}
	return duties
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
func (u *Uploader) mayBegin(d *duty, now time.Time) bool {
	return d.holder() == u.self && u.able(u.self, now) && !d.running && now.After(d.retryAt)
}

func (u *Uploader) assignUpload(ctx context.Context, p *segment, heights disk.Range, now time.Time) {
	fit := func(node ledger.Key) bool { return u.able(node, now) && u.canBeChecked(node, now) }
	farBehind := u.passOn(&p.upload, fit, func() []*duty { return u.neighbours(p.High, uploadOf) }, now)
	if farBehind == u.self && p.upload.running {
		u.standDown(backOffFor) // or it would go on beginning segments that others must do again
	}
	u.sendEnd(p)
	if u.mayBegin(&p.upload, now) && u.uploads < maxUploads {
		u.startUpload(ctx, p, heights)
	}
}

func (u *Uploader) assignCheck(ctx context.Context, c *claim, now time.Time) {
	able := func(node ledger.Key) bool { return u.able(node, now) }
	u.passOn(&c.check, able, func() []*duty { return u.neighbours(c.Attestation.Tip.Height, checkOf) }, now)
	switch uploader := u.colleague(c.uploader()); {
	case !u.mayBegin(&c.check, now):
	case now.Sub(uploader.falseAt) < backOffFor:
		u.refuse(c, now)
	case u.checks < maxChecks && uploader.checks < maxChecksOfUploader:
		u.startCheck(ctx, c)
	}
}

// refuse has this node upload a segment that was waiting on a false uploader, since no other node knows that it is false.
func (u *Uploader) refuse(c *claim, now time.Time) {
	c.check.retryAt = now.Add(archive.ReadTimeout)
	if p := u.cut.at(c.Attestation.Tip.Height); p != nil && p.offer != nil && p.offer.uploader() == c.uploader() {
		p.reject(max(0, slices.Index(p.upload.rota, u.self)), now)
	}
}

// begin runs the slow part of a duty on a goroutine of its own, and then done under the lock.
func (u *Uploader) begin(ctx context.Context, class archive.Class, d *duty, heights disk.Range, slow func(context.Context) error, done func(error)) {
	bounded, cancel := context.WithTimeout(ctx, taskTimeout)
	t := &task{heights, cancel}
	u.running = append(u.running, t)
	d.running = true
	u.tasks.Go(func() {
		defer cancel()
		err := slow(class.Apply(u.paced(bounded)))
		if errors.Is(bounded.Err(), context.Canceled) {
			err = context.Canceled
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		u.running = slices.DeleteFunc(u.running, func(other *task) bool { return other == t })
		d.running = false
		done(err)
		u.wake.Raise()
	})
}

func (u *Uploader) startUpload(ctx context.Context, p *segment, heights disk.Range) {
	u.uploads++
	marker := u.marker
	attestation := p.uploaded
	u.begin(ctx, archive.Upload, &p.upload, heights, func(ctx context.Context) (err error) {
		// The turn comes round again for as long as no one checks the segment. Another copy would not help.
		if attestation.Marker == marker && attestation.First <= heights.Low && u.check(ctx, &attestation) == nil {
			return nil
		}
		attestation, err = u.upload(ctx, marker, heights)
		return err
	}, func(err error) {
		u.uploads--
		p.upload.retryAt = time.Now().Add(retryAfter)
		switch {
		case errors.Is(err, context.Canceled):
		case errors.Is(err, errUnreadable): // history and the body fetcher report that
		case err != nil:
			u.fail(err)
		default:
			if attestation == p.uploaded {
				p.upload.retryAt = time.Now().Add(blindTurn)
			}
			p.uploaded = attestation
			u.failure = nil
			u.sign(attestation)
		}
	})
}

// standDown has the archivers pass this node over for a time.
func (u *Uploader) standDown(d time.Duration) {
	u.backoffUntil = time.Now().Add(d)
	u.toldAt = time.Time{}
}

func (u *Uploader) fail(err error) {
	u.standDown(retryAfter)
	u.failure = err
}

func (u *Uploader) startCheck(ctx context.Context, c *claim) {
	uploader := u.colleague(c.uploader())
	u.checks++
	uploader.checks++
	u.begin(ctx, archive.Check, &c.check, c.heights(), func(ctx context.Context) error { return u.check(ctx, &c.Attestation) }, func(err error) {
		u.checks--
		uploader.checks--
		switch {
		case errors.Is(err, context.Canceled):
		case archive.Unusable(err):
			uploader.falseAt = time.Now()
			u.refuse(c, time.Now())
			u.config.Logger.Warn("a node signed for a segment that a store does not have", "store", u.name, "node", c.uploader(), "err", err)
		case err != nil:
			u.fail(err)
		case u.table[c.Attestation] == c:
			u.failure = nil
			u.sign(c.Attestation)
		}
	})
}
