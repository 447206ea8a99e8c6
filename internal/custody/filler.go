package custody

import (
	"slices"
	"time"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// lotBlocks is the unit of filling: four seconds of the peak, or 570 MB. Segments are always cut at its multiples.
	lotBlocks = 1024
	// The lots of one store that are under way are two for each archiver, within these bounds. The log records 64 a second.
	leastWindow, largestWindow = 16, 64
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
	benched map[ledger.Key]time.Duration // until when each archiver is passed over
	took    time.Duration                // about the longest that a job has lately taken
	// cursor is the last hopeless lot's first block. The next is below, so that each has its turn however many there are.
	cursor ledger.Height
}

// tick takes KeepFrom as it was when the uploaders last could have a claim on a block below it, and the blocks that nodes wait to drop.
func (f *filler) tick(others []*store, settled ledger.Height, awaited ranges.Ranges) {
	membership := f.log.Membership
	runs := f.leads() || membership.ReadsBack() && f.witnesses()
	if !runs || f.record.Marker == (ledger.Hash{}) || f.record.Leaving() || f.addressed() && !f.present() {
		f.lots = nil
		return
	}
	wanted := f.wanted(settled)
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
	if len(wanted) > 0 {
		f.choose(wanted, awaited, inAtLeast(1, others, func(s *store) bool { return s.present() || !s.addressed() }))
	}
	for _, l := range f.lots {
		if l.stocks {
			l.advance(f, nil, stockAt)
		} else {
			l.advance(f, wanted.Within(l.blocks), max(f.record.MarkedAt, f.record.DamagedAt))
		}
	}
}

// wanted returns the blocks that the store lacks and that no uploader will give it.
func (f *filler) wanted(settled ledger.Height) ranges.Ranges {
	settled = max(settled, f.markedBelow)
	if has := f.record.Has; len(has) > 0 {
		settled = max(settled, has[len(has)-1].Low)
	}
	membership := f.log.Membership
	return membership.Lacks(&f.record).Within(below(settled)).Union(f.record.Damaged.Minus(f.record.Has).Minus(membership.Custody.Lost))
}

// stockingDue returns the date that a finding of Stocked must bear, if the log awaits one.
func (f *filler) stockingDue(others []*store) (ledger.Height, bool) {
	at := max(f.record.MarkedAt, 1)
	for _, other := range others {
		at = max(at, other.record.LeavingSince)
	}
	return at, f.log.Membership.AwaitsStocking(&f.record)
}

func (f *filler) window() int {
	if f.log.Membership.ReadsBack() {
		return hopelessWindow
	}
	return min(max(2*len(f.archivers.First()), leastWindow), largestWindow)
}

// choose fills the window. Half is for what nodes wait to drop, oldest first. The rest goes newest first,
// since nodes still hold those blocks and may have to keep them. No lot's choice costs more than the runs of the sets.
func (f *filler) choose(wanted, awaited, elsewhere ranges.Ranges) {
	free, hopeless := f.window(), hopelessWindow
	rest := wanted
	for _, l := range f.lots {
		if !l.stocks {
			rest = rest.Minus(setOf(l.blocks))
		}
		if !l.stocks && !l.resting(f.now) {
			free--
			if !elsewhere.Overlaps(l.blocks) {
				hopeless--
			}
		}
	}
	take := func(h ledger.Height) {
		l := &lot{blocks: lotRange(lotNumber(h))}
		if f.log.Membership.ReadsBack() { // the acceptors come one after another, so that the later ones find it mended
			l.restUntil = f.now + time.Duration(slices.Index(f.archivers.Acceptors(), f.config.Self))*retryAfter
		}
		f.lots = append(f.lots, l)
		rest = rest.Minus(setOf(l.blocks))
		free--
	}
	for urgent := (free + 1) / 2; urgent > 0 && len(rest.Common(awaited)) > 0; urgent-- {
		take(rest.Common(awaited)[0].Low)
	}
	for free > 0 && len(rest.Common(elsewhere)) > 0 {
		take(top(rest.Common(elsewhere)))
	}
	for ; free > 0 && hopeless > 0 && len(rest) > 0; hopeless-- {
		next := rest.Within(below(f.cursor))
		if len(next) == 0 {
			next = rest
		}
		f.cursor = lotRange(lotNumber(top(next))).Low
		take(top(next))
	}
	f.boundResting()
}

// boundResting forgets the lots that have been in the table longest. They are chosen again in their turn.
func (f *filler) boundResting() {
	excess := len(f.lots) - maxResting - largestWindow
	f.lots = slices.DeleteFunc(f.lots, func(l *lot) bool {
		if excess > 0 && !l.stocks && l.resting(f.now) {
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
		if s := l.shift(); s != nil && !s.finished {
			load[s.node]++
		}
	}
	share := f.window()/max(1, len(f.archivers.First())) + 1
	rota = slices.DeleteFunc(rota, func(node ledger.Key) bool { return f.now < f.benched[node] })
	if i := slices.IndexFunc(rota, func(node ledger.Key) bool { return load[node] < share }); i >= 0 {
		return rota[i], true
	} else if len(rota) > 0 {
		return rota[0], true
	}
	return ledger.Key{}, false
}

func (f *filler) bench(node ledger.Key, duration time.Duration) {
	if f.benched == nil || len(f.benched) > 4*maxReplicas { // the rest have left
		f.benched = map[ledger.Key]time.Duration{}
	}
	f.benched[node] = f.now + duration
}

// hear takes a worker's answer.
func (f *filler) hear(from ledger.Key, r Report) {
	for _, l := range f.lots {
		if s := l.shift(); s != nil && s.node == from && s.job == r.Job && !s.finished {
			l.hear(f, r)
			return
		}
	}
}
