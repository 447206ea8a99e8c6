package holder

import (
	"sort"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
)

// Each pack costs every node the same work, however small. So when very many origins write at once, a holder asks each to space its small packs.
//
// An origin makes at most one small pack for each entry, and one in each gap. The gap is the shortest that keeps the sum within mostPacks.
// It follows from the origins' entries, which the gap does not change, so it does not swing, and no origin counts for more than one pack in each gap.

const (
	// mostPacks is how many packs a second the origins may make together. No gap is asked for while they make under half of that.
	mostPacks = 8000
	// A gap below leastGap is not asked for, since packers leave about that much by themselves. So up to 150 origins get none.
	leastGap = 20 * time.Millisecond
	// paceMillis is how much of the log's time each gap is worked out from.
	paceMillis = 500
)

// A packPace works out the gap from committed blocks. Its zero value asks for none.
type packPace struct {
	gap time.Duration

	since   uint64 // the log's time at which the counts began
	packs   int
	entries map[string]uint64 // by origin
}

func (p *packPace) note(b *state.Block) {
	if p.entries == nil || b.Time < p.since { // a recovery may have put the time back
		*p = packPace{since: b.Time, entries: map[string]uint64{}}
		return
	}
	p.packs += len(b.Packs)
	for i := range b.Packs {
		p.entries[b.Packs[i].Signer.Hospital] += b.Packs[i].Count
	}
	if millis := b.Time - p.since; millis >= paceMillis {
		p.gap = p.gapAfter(float64(millis))
		p.since, p.packs = b.Time, 0
		clear(p.entries)
	}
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
