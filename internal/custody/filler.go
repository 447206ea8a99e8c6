package custody

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// lotBlocks is the unit of filling: four seconds of the peak, or 570 MB. Segments are always cut at its multiples.
	lotBlocks = 1024
	// hopelessWindow bounds the lots under way that no present store has. Only nodes or a backup that was put back can give those.
	hopelessWindow = 4
	// maxResting bounds the lots that have failed and wait for another turn.
	maxResting = 256
)

func lotNumber(h ledger.Height) uint64 { return uint64(h-1) / lotBlocks }

func lotRange(number uint64) ranges.Range {
	return ranges.Range{Low: ledger.Height(number*lotBlocks + 1), High: ledger.Height((number + 1) * lotBlocks)}
}

// A filler gives out the work of filling one store: after rot, a wipe or an outage, and when it is new.
// Only the leader's runs. A new leader begins again from the log's record, and finds in the store what was copied meanwhile.
// Until the log lists its stores every acceptor runs its own, and gives all the work to itself.
type filler struct {
	*store
	lots    []*lot
	window  window
	benched map[ledger.Key]time.Duration // until when each archiver is passed over
	took    time.Duration                // about the longest that a job has lately taken
	// cursor is the last hopeless lot's first block. The next is below, so that each has its turn however many there are.
	cursor ledger.Height
}

// tick takes KeepFrom as it was when the uploaders last could have a claim on a block below it, and the blocks that nodes wait to drop.
func (f *filler) tick(others []*store, settled ledger.Height, awaited ranges.Ranges) {
	membership := f.log.Membership
	runs := f.leads() || membership.ReadsBack() && f.witnesses()
	if !runs || f.record.Marker == (ledger.Hash{}) {
		f.lots, f.window = nil, window{fullSince: f.now}
		return
	}
	wanted := f.wanted(settled, others)
	stockAt, stocks := f.stockingDue(others)
	f.lots = slices.DeleteFunc(f.lots, func(l *lot) bool {
		if l.stocks {
			return !stocks
		}
		return !wanted.Overlaps(l.blocks)
	})
	if stocks && !slices.ContainsFunc(f.lots, func(l *lot) bool { return l.stocks }) {
		f.lots = append(f.lots, &lot{stocks: true})
	}
	if len(wanted) == 0 && !stocks {
		f.window = window{fullSince: f.now}
		return
	}
	p := plan{filler: f, wanted: wanted, stockAt: stockAt, free: f.places(), hopeless: hopelessWindow}
	p.elsewhere = inAtLeast(1, others, func(s *store) bool { return s.present() || !s.addressed() })
	p.goOn()
	p.choose(awaited)
	f.window.review(f.now, p.free <= 0, f.log.Behind, f.widest())
	f.boundResting()
}

// wanted returns the blocks that the store lacks and that no uploader will give it.
// A leaving store wants only its damaged blocks that no other has, since it is a source of those again once they are read back.
func (f *filler) wanted(settled ledger.Height, others []*store) ranges.Ranges {
	membership := f.log.Membership
	if f.record.Leaving() {
		return membership.Lacks(&f.record).Common(f.record.Damaged).Minus(inAtLeast(1, others, func(*store) bool { return true }))
	}
	settled = max(settled, f.markedBelow)
	return membership.Lacks(&f.record).Within(below(settled)).Union(f.record.Damaged.Minus(f.record.Has).Minus(membership.Custody.Lost))
}

// stockingDue returns the date that a finding of Stocked must bear, if the log awaits one.
func (f *filler) stockingDue(others []*store) (ledger.Height, bool) {
	at := max(f.record.MarkedAt, 1)
	for _, other := range others {
		at = max(at, other.record.LeavingSince)
	}
	return at, f.log.Membership.AwaitsStocking(&f.record) && !f.unfitHeir()
}

// places returns how many lots may be under way now.
func (f *filler) places() int {
	if f.log.Membership.ReadsBack() {
		return hopelessWindow
	}
	return f.window.size()
}

func (f *filler) widest() int {
	return min(max(2*len(f.archivers.First()), leastWidest), largestWindow)
}

// noteFinished takes how long a worker has taken over a job.
func (f *filler) noteFinished(job Job, took time.Duration) {
	f.took = max(took, f.took-f.took/8)
	if job.Blocks.Len() == lotBlocks && took < quickLot && !f.log.Behind {
		f.window.resize(f.window.size()+1, f.widest())
	}
}

// A plan is one tick's sharing of the window. Its cost goes by the runs of its sets, and not by their blocks.
type plan struct {
	*filler
	wanted    ranges.Ranges
	fresh     ranges.Ranges // those of them that are in no lot of the table
	elsewhere ranges.Ranges // what the other stores can give
	stockAt   ledger.Height

	free, hopeless int // places left in the window, and how many of those may go to lots that are not elsewhere
}

// goOn advances the lots that are under way, and then begins again those that have rested.
func (p *plan) goOn() {
	var taken ranges.Ranges
	for _, l := range p.lots {
		taken = append(taken, l.blocks)
		if l.copier != nil {
			l.advance(p.filler, p.wanted.Within(l.blocks), p.dateFor(l))
		}
		if l.copier != nil || l.attempts == 0 && p.now < l.restUntil { // one that waits for an earlier acceptor keeps its place
			p.count(l)
		}
	}
	slices.SortFunc(taken, func(a, b ranges.Range) int { return cmp.Compare(a.Low, b.Low) })
	p.fresh = p.wanted.Minus(taken)
	for _, l := range p.lots {
		if l.copier == nil && p.now >= l.restUntil && (l.stocks || p.free > 0 && (p.hopeless > 0 || p.elsewhere.Overlaps(l.blocks))) {
			p.begin(l)
		}
	}
}

// dateFor returns the earliest date that the log would accept for a lot's finding.
func (p *plan) dateFor(l *lot) ledger.Height {
	if l.stocks {
		return p.stockAt
	}
	return max(p.record.MarkedAt, p.record.DamagedAt)
}

func (p *plan) count(l *lot) {
	if !l.stocks {
		p.free--
	}
	if !l.stocks && !p.elsewhere.Overlaps(l.blocks) {
		p.hopeless--
	}
}

// begin closes the window if no archiver is fit for work.
func (p *plan) begin(l *lot) {
	if l.begin(p.filler, p.wanted.Within(l.blocks), p.dateFor(l)) {
		p.count(l)
	} else {
		p.free = 0
	}
}

// choose fills the window with fresh lots. Half of the places go to what nodes wait to drop, oldest first.
// The rest go newest first, since nodes still hold those blocks and would have to keep them.
func (p *plan) choose(awaited ranges.Ranges) {
	for urgent := (p.free + 1) / 2; urgent > 0 && p.free > 0 && len(p.fresh.Common(awaited)) > 0; urgent-- {
		p.take(p.fresh.Common(awaited)[0].Low)
	}
	for p.free > 0 && len(p.fresh.Common(p.elsewhere)) > 0 {
		p.take(top(p.fresh.Common(p.elsewhere)))
	}
	for p.free > 0 && p.hopeless > 0 && len(p.fresh) > 0 {
		next := p.fresh.Within(below(p.cursor))
		if len(next) == 0 {
			next = p.fresh
		}
		p.cursor = p.take(top(next)).blocks.Low
	}
}

// take adds the lot that has a block.
func (p *plan) take(h ledger.Height) *lot {
	l := &lot{blocks: lotRange(lotNumber(h))}
	p.lots = append(p.lots, l)
	p.fresh = p.fresh.Minus(setOf(l.blocks))
	if place := slices.Index(p.archivers.Acceptors(), p.config.Self); place > 0 && p.log.Membership.ReadsBack() {
		l.restUntil = p.now + time.Duration(place)*retryAfter // the acceptors come one after another, so that the later ones find it mended
		p.count(l)
	} else {
		p.begin(l)
	}
	return l
}

// boundResting forgets the lots that have been in the table longest. They are chosen again in their turn.
func (f *filler) boundResting() {
	excess := len(f.lots) - maxResting - largestWindow
	f.lots = slices.DeleteFunc(f.lots, func(l *lot) bool {
		if excess > 0 && !l.stocks && l.copier == nil {
			excess--
			return true
		}
		return false
	})
}

func top(set ranges.Ranges) ledger.Height { return set[len(set)-1].High }

// pick returns the first of a rota that is not benched and has no more than its share of the window, or else the first that is not benched.
// So an archiver that never finishes holds up only its share.
func (f *filler) pick(rota []ledger.Key) (ledger.Key, bool) {
	if f.log.Membership.ReadsBack() {
		return f.config.Self, true
	}
	load := map[ledger.Key]int{}
	for _, l := range f.lots {
		for _, s := range l.awaited() {
			load[s.node]++
		}
	}
	share := f.places()/max(1, len(f.archivers.First())) + 1
	rota = slices.DeleteFunc(rota, func(node ledger.Key) bool { return f.now < f.benched[node] })
	if i := slices.IndexFunc(rota, func(node ledger.Key) bool { return load[node] < share }); i >= 0 {
		return rota[i], true
	} else if len(rota) > 0 {
		return rota[0], true
	}
	return ledger.Key{}, false
}

func (f *filler) bench(node ledger.Key, duration time.Duration) {
	if f.benched == nil || len(f.benched) > 4*state.MaxArchivingReplicas { // the rest have left
		f.benched = map[ledger.Key]time.Duration{}
	}
	f.benched[node] = f.now + duration
}

// hear takes a worker's answer.
func (f *filler) hear(from ledger.Key, r Report) {
	for _, l := range f.lots {
		for _, s := range l.awaited() {
			if s.node == from && s.job == r.Job {
				l.hear(f, s, r)
				return
			}
		}
	}
}
