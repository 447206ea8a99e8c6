package holder

import (
	"sort"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Each pack costs every node the same work, however small. So when very many origins write at once, a holder asks each to space its small packs.
//
// An origin makes at most one small pack for each entry, and one in each gap. The gap is the shortest that keeps the sum within mostPacks.
// It follows from the origins' entries, which the gap does not change, so it does not swing, and no origin counts for more than one pack in each gap.

const (
	// mostPacks is how many packs a second the origins may make together. No gap is asked for while they make under half of that.
	mostPacks = 4000
	// A gap below leastGap is not asked for, since packers leave about that much by themselves. So up to 75 origins get none.
	leastGap = 20 * time.Millisecond
	// paceMillis is how much of the log's time each gap is worked out from.
	paceMillis = 500
	// arrivalMillis is the same for the packs that arrive. It is shorter, since a crowd that begins at once can stop the blocks.
	arrivalMillis = 250
	// The gap that is asked for falls by one part in gapEasing at most, for each paceMillis that has a block.
	gapEasing = 8
)

// An askedGap is the gap that a holder asks for. Arrivals can only raise it, and only blocks can lower it.
// So it holds through a stall, when few packs are listed and packers send few.
type askedGap struct {
	gap             time.Duration
	listed, arrived packPace
}

func (a *askedGap) noteBlock(b *state.Block) {
	if !a.listed.note(b) {
		return
	}
	a.gap = max(a.listed.gap, a.gap-a.gap/gapEasing)
	if a.gap < leastGap {
		a.gap = 0
	}
}

// noteArrival reports whether the gap has more than doubled, so that packers should hear before their next heartbeat.
func (a *askedGap) noteArrival(now time.Time, p *ledger.Pack) (urgent bool) {
	millis := uint64(now.UnixMilli()) //nolint:gosec // after 1970
	if !a.arrived.begun(millis) {
		return false
	}
	a.arrived.count(&p.PackHeader)
	if !a.arrived.settle(millis, arrivalMillis) {
		return false
	}
	urgent = a.arrived.gap > 2*a.gap
	a.gap = max(a.gap, a.arrived.gap)
	return urgent
}

// A packPace works out a gap from the packs of one stretch of time after another. Its zero value asks for none.
type packPace struct {
	gap time.Duration

	since   uint64 // the time, in ms, at which the counts began
	packs   int
	entries map[string]uint64 // by origin
}

// note counts a block's packs, and reports whether that has ended a stretch.
func (p *packPace) note(b *state.Block) bool {
	if !p.begun(b.Time) {
		return false
	}
	for i := range b.Packs {
		p.count(&b.Packs[i].PackHeader)
	}
	return p.settle(b.Time, paceMillis)
}

// begun reports whether a stretch is under way, and otherwise begins one.
func (p *packPace) begun(now uint64) bool {
	if p.entries == nil || now < p.since { // a recovery may have put the time back
		*p = packPace{since: now, entries: map[string]uint64{}}
		return false
	}
	return true
}

func (p *packPace) count(pack *ledger.PackHeader) {
	p.packs++
	p.entries[pack.Signer.Hospital] += pack.Count
}

// settle works out the gap and begins the next stretch, if this one has lasted long enough.
func (p *packPace) settle(now, leastMillis uint64) bool {
	if now-p.since < leastMillis {
		return false
	}
	p.gap = p.gapAfter(float64(now - p.since))
	p.since, p.packs = now, 0
	clear(p.entries)
	return true
}

func (p *packPace) gapAfter(millis float64) time.Duration {
	allowed := mostPacks * millis / 1000
	if float64(p.packs) < allowed/2 {
		return 0
	}
	gap := time.Millisecond * time.Duration(sort.Search(int(api.MaxPackGap.Milliseconds()), func(gapMillis int) bool {
		packs := 0.0
		for _, entries := range p.entries {
			packs += min(float64(entries), millis/float64(max(gapMillis, 1)))
		}
		return packs <= allowed
	}))
	if gap < leastGap {
		return 0
	}
	return gap
}
