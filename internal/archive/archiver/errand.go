package archiver

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The leader reads the archive back for a leaver that cannot, oldest first, until its core takes the errand back.
// It stops at damage, of which the leaver's disk may have the only cure.

// errands is how far each has got. All but readings belongs to runErrands.
type errands struct {
	readings atomic.Pointer[paxos.Readings]
	reached  map[paxos.Errand]reach
}

// A reach is the end of the blocks that have been found sound.
type reach struct {
	next  ledger.Height   // 0 until the first block has been located
	below ledger.Position // at most the first position of next
}

// Readings returns how far the errands have got. It is cheap, and the map is never changed.
func (k *Keeper) Readings() paxos.Readings { return *k.errands.readings.Load() }

func (e *errands) publish() {
	readings := paxos.Readings{}
	for errand, r := range e.reached {
		readings[errand] = r.below
	}
	e.readings.Store(&readings)
}

// runErrands takes one step of each.
func (k *Keeper) runErrands(ctx context.Context) time.Duration {
	status, e := k.config.Status(), &k.errands
	if len(status.Errands)+len(e.reached) == 0 {
		return k.rest(status)
	}
	defer e.publish()
	maps.DeleteFunc(e.reached, func(errand paxos.Errand, _ reach) bool { return !slices.Contains(status.Errands, errand) })
	if len(status.Errands) > 0 && k.checkStore(ctx, status.Membership.Archive, false, false) != nil {
		e.reached = nil // it may not come back as it was
		return choreEvery
	}
	if e.reached == nil {
		e.reached = map[paxos.Errand]reach{}
	}
	rest := choreEvery
	for _, errand := range status.Errands {
		before := e.reached[errand]
		e.reached[errand] = k.readOn(ctx, status, errand, before)
		if e.reached[errand] != before {
			rest = 0
		}
	}
	return rest
}

// readOn reads the next few segments of an errand. After a failure it returns the reach that it was given.
func (k *Keeper) readOn(ctx context.Context, status *paxos.Status, errand paxos.Errand, r reach) reach {
	ctx, cancel := context.WithTimeout(k.config.DropPace.Apply(ctx), archive.ReadTimeout)
	defer cancel()
	if r.next == 0 {
		return reach{next: k.firstOfErrand(ctx, status, errand)}
	}
	rest := k.owedOf(status, disk.Ranges{trimmed(status)}, disk.Range{Low: r.next, High: status.Committed.Height})
	if len(rest) == 0 {
		return reach{next: r.next, below: math.MaxUint64}
	}
	blocks := rest[0]
	if k.Damaged().Has(blocks.Low) {
		return r
	}
	next, err := k.readSome(ctx, status, blocks)
	if isRefusal(err) { // just below a gap, the leaver's copy could not be linked either
		next, _, _, err = k.lookAt(ctx, status, blocks.Low)
	}
	if err != nil {
		return r
	}
	if damaged := within(k.Damaged(), disk.Range{Low: blocks.Low, High: next - 1}); len(damaged) > 0 {
		next = damaged[0].Low
	}
	r.next = next
	if next > blocks.Low {
		if p, err := k.reader.Find(ctx, next-1, archive.EvidenceOnly); err == nil {
			r.below = p.Proposal(next - 1).End()
		}
	}
	return r
}

// firstOfErrand returns the block at which an errand begins, or 0 if the store does not answer.
func (k *Keeper) firstOfErrand(ctx context.Context, status *paxos.Status, errand paxos.Errand) ledger.Height {
	if errand.From == 0 {
		return 1
	}
	keepFrom := status.Membership.KeepFrom
	if p, err := k.config.Proposal(min(keepFrom, status.Committed.Height)); err == nil && p.First <= errand.From {
		return p.Height
	}
	switch first, err := k.reader.Locate(ctx, errand.From, keepFrom-1); {
	case err == nil:
		return first
	case archive.Unusable(err) || isRefusal(err):
		return 1
	default:
		return 0
	}
}
