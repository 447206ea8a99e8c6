package disclosure

import (
	"cmp"
	"slices"

	"example.com/kestrel/ledger"
)

// These say why some of a node's records are missing. Each reads on from the node's name.
const (
	silent   = "did not hand over its latest records"
	none     = "has left, and handed over no records"
	cut      = "did not close its records, so the last may be lost"
	hole     = "signed records that are not here"
	broken   = "has a break in its chain of records, as after the loss of its disk"
	overflow = "could not save all of its records"
	dropped  = "has had its oldest records dropped, for lack of room"
	unread   = "cannot read all of the old records in the archive, which may be any node's"
	crowded  = "has more records of this patient than one answer can list"
	restored = "may lack any node's records from before the log's last recovery, if they were lost with the disks, and lists no read of an entry that it gave up"
)

// maxGaps bounds those of one series. Any more are joined to the last.
const maxGaps = 32

// A gap is a time for which some of a node's records are missing.
type gap struct {
	node, hospital string
	cause          string
	from, until    uint64 // in Unix milliseconds, or 0 for an open end
}

// A history is what a search has seen of one series.
type history struct {
	node, hospital string
	namedAt        place // the batch that has those names
	spans          []span
	dropped        place
	head           *place // what the node has said of its chain just now
	silent         bool   // it was asked, and did not say
	unscoped       bool   // its key had the right to every entry, in some run
}

// A span is consecutive batches of one run, without their events. Each after the first joins the one before, and lost nothing.
type span struct {
	first, last place
	previous    ledger.Hash // of the first
	overflow    bool        // of the first
	sum         ledger.Hash // of the last
	final       bool        // of the last
}

func (h *history) add(b hashed) {
	at, preamble := place{b.Run, b.Number, b.Time}, b.preamble()
	h.merge(&history{
		node: b.Node.Name, hospital: b.Node.Hospital, namedAt: at, unscoped: preamble != nil && !preamble.Scoped,
		spans: []span{{at, at, b.Previous, b.Lost > 0, b.sum, b.Final}},
	})
}

func (h *history) merge(more *history) {
	if more.namedAt.compare(h.namedAt) >= 0 {
		h.node, h.hospital, h.namedAt = more.node, more.hospital, more.namedAt
	}
	h.unscoped = h.unscoped || more.unscoped
	h.spans = append(h.spans, more.spans...)
}

func (h *history) sort() {
	slices.SortFunc(h.spans, func(a, b span) int { return a.first.compare(b.first) })
}

// joinSpans makes the spans as long as they can be. It fails if two batches have one number.
func (h *history) joinSpans() bool {
	h.sort()
	joined := []span{h.spans[0]}
	for _, s := range h.spans[1:] {
		switch before := &joined[len(joined)-1]; {
		case s.first.compare(before.last) <= 0:
			return false
		case s.first.Run == before.last.Run && s.first.Number == before.last.Number+1 && s.previous == before.sum && !s.overflow:
			before.last, before.sum, before.final = s.last, s.sum, s.final
		default:
			joined = append(joined, s)
		}
	}
	h.spans = joined
	return true
}

// gaps finds none at the end of the records of a member that is not in the gathering, if it closed them.
func (g *Gathering) gaps(histories map[seriesID]*history) (gaps []gap) {
	for i, m := range g.members {
		answer := g.answers[i]
		for outOfScope, signed := range map[bool]uint64{false: answer.GetRoutine(), true: answer.GetOutOfScope()} {
			id := seriesID{m.Key, outOfScope}
			h := cmp.Or(histories[id], new(history))
			histories[id] = h
			h.node, h.hospital, h.silent = m.Name, m.Hospital, answer == nil
			if answer != nil {
				h.head = &place{Run: answer.Run, Number: number(signed)}
			}
		}
	}
	for _, m := range g.released {
		if histories[seriesID{node: m.Key}] == nil {
			gaps = append(gaps, gap{node: m.Name, hospital: m.Hospital, cause: none})
		}
	}
	for id, h := range histories {
		found := h.gaps(id.outOfScope)
		if len(found) > maxGaps {
			found[maxGaps-1].until = found[len(found)-1].until
			found = found[:maxGaps]
		}
		for _, gap := range found {
			gap.node, gap.hospital = cmp.Or(h.node, id.node.String()), h.hospital
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// gaps walks the series' chains. If each batch reached a keeper before its entries were given, a chain needs no closing.
func (h *history) gaps(keptFirst bool) (gaps []gap) {
	add := func(cause string, from, until uint64) {
		gaps = append(gaps, gap{cause: cause, from: from, until: until})
	}
	h.sort()
	before := span{last: h.dropped, final: true} // its hash is not known
	if h.dropped != (place{}) {
		add(dropped, 0, h.dropped.Time)
	}
	for _, s := range h.spans {
		if s.last.compare(h.dropped) <= 0 || s.sum == before.sum {
			continue
		}
		last, next := before.last, s.first
		joined := s.previous == before.sum || last == h.dropped && h.dropped != place{}
		switch {
		case next.compare(h.dropped) <= 0: // the span goes on from the last batch that was dropped
		case next.Run == last.Run && next.Number > last.Number+1, next.Run != last.Run && next.Number > 1:
			add(hole, last.Time, next.Time)
		case next.Run != last.Run && !before.final && !keptFirst:
			add(cut, last.Time, next.Time)
		case !joined && (!keptFirst || s.previous != ledger.Hash{}):
			add(broken, last.Time, next.Time)
		case s.overflow && !keptFirst:
			add(overflow, last.Time, next.Time)
		}
		before = s
	}
	switch {
	case h.head != nil && h.lacks(*h.head):
		add(hole, before.last.Time, 0)
	case h.head != nil || keptFirst:
	case h.silent:
		add(silent, before.last.Time, 0)
	case !before.final:
		add(cut, before.last.Time, 0)
	}
	return gaps
}

func (h *history) lacks(p place) bool {
	has := slices.ContainsFunc(h.spans, func(s span) bool { return s.first.compare(p) <= 0 && p.compare(s.last) <= 0 })
	return p.Number > 0 && !has && p.compare(h.dropped) != 0
}
