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
	links          []link
	dropped        place
	head           *place // what the node has said of its chain just now
	silent         bool   // it was asked, and did not say
	unscoped       bool   // its key had the right to every entry, in some run
}

// A link is a batch without its events.
type link struct {
	place
	sum, previous   ledger.Hash
	final, overflow bool
}

func (h *history) add(b hashed) {
	h.node, h.hospital = b.Node.Name, b.Node.Hospital
	if preamble := b.preamble(); preamble != nil && !preamble.Scoped {
		h.unscoped = true
	}
	h.links = append(h.links, link{place{b.Run, b.Number, b.Time}, b.sum, b.Previous, b.Final, b.Lost > 0})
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
	slices.SortFunc(h.links, func(a, b link) int { return a.compare(b.place) })
	last := link{place: h.dropped, final: true} // its hash is not known
	if h.dropped != (place{}) {
		add(dropped, 0, h.dropped.Time)
	}
	for _, l := range h.links {
		if l.compare(h.dropped) <= 0 || l.sum == last.sum {
			continue
		}
		joined := l.previous == last.sum || last.place == h.dropped && h.dropped != place{}
		switch {
		case l.Run == last.Run && l.Number > last.Number+1, l.Run != last.Run && l.Number > 1:
			add(hole, last.Time, l.Time)
		case l.Run != last.Run && !last.final && !keptFirst:
			add(cut, last.Time, l.Time)
		case !joined && (!keptFirst || l.previous != ledger.Hash{}):
			add(broken, last.Time, l.Time)
		case l.overflow && !keptFirst:
			add(overflow, last.Time, l.Time)
		}
		last = l
	}
	switch {
	case h.head != nil && h.lacks(*h.head):
		add(hole, last.Time, 0)
	case h.head != nil || keptFirst:
	case h.silent:
		add(silent, last.Time, 0)
	case !last.final:
		add(cut, last.Time, 0)
	}
	return gaps
}

func (h *history) lacks(p place) bool {
	_, has := slices.BinarySearchFunc(h.links, p, link.compare)
	return p.Number > 0 && !has && p.compare(h.dropped) != 0
}
