package upload

import (
	"slices"
	"time"

	"example.com/kestrel/internal/custody"
	"example.com/kestrel/ledger"
)

// A segment's number gives the order of the nodes that may upload it, and of those that may check the upload.
// The first in that order does the task. The turn passes to the next only if the holder is silent, says that it
// cannot work, or is far behind the other nodes. So when the store is slow for all, nothing is done twice.
//
// Each node follows the turns for itself, from the signatures that it hears. No node's word counts as progress.

const (
	// A holder is far behind when it has taken this many times as long as other nodes do.
	farBehindFactor = 4
	// That is less for an urgent duty. After an outage nodes can differ on whose turn it is, so that no one has begun it.
	urgentFactor = 2
	// It always gets leastTurn, which is longer than the pauses of a busy machine.
	leastTurn = 2 * time.Second
	// It gets blindTurn if no other node has begun a task since its turn did. A stand-in must then make up at most four of a quiet log's segments.
	blindTurn = 15 * segmentMillis / 4 * time.Millisecond
	// The allowance doubles with each holder that has fallen far behind, up to so many times, since a stand-in slows a full link further.
	maxDoublings = 3
	// comparedSegments is how many nearby segments a task is compared with.
	comparedSegments = 7
	// They are sought among maxNeighbours, some of which are the holder's own.
	maxNeighbours = 4 * comparedSegments
)

// A duty is the upload of one segment, or the check of one upload, and whose turn it is.
type duty struct {
	archivers *custody.Archivers // from whom the rota was drawn
	rota      []ledger.Key
	index     int                      // of the holder
	turns     map[ledger.Key]time.Time // when each node that has held it got it
	slow      int                      // how many holders have fallen far behind
	urgent    bool                     // it is of the oldest segment that is missing, which has held back the trim for too long

	done bool
	by   ledger.Key    // who did it
	took time.Duration // 0 if there is no telling

	running bool      // on this node
	retryAt time.Time // this node does not begin it again before then
}

// follow gives the duty its rota, at first and whenever the archivers have changed.
func (d *duty) follow(c *custody.Archivers, rota func() []ledger.Key, now time.Time) {
	if d.archivers == c {
		return
	}
	holder := d.holder()
	d.archivers = c
	d.rota = rota()
	d.give(max(0, slices.Index(d.rota, holder)), now)
}

// holder returns the node whose turn it is, or zero if there is none.
func (d *duty) holder() ledger.Key {
	if len(d.rota) == 0 {
		return ledger.Key{}
	}
	return d.rota[d.index]
}

// give begins the turn of a place in the rota, which goes round.
func (d *duty) give(index int, now time.Time) {
	if d.turns == nil {
		d.turns = map[ledger.Key]time.Time{}
	}
	d.index = index % max(1, len(d.rota))
	d.turns[d.holder()] = now
}

// finish notes who has done a duty, and how long that took.
func (u *Uploader) finish(d *duty, by ledger.Key, at time.Time) {
	d.done = true
	d.by = by
	if began, hadTurn := d.turns[by]; hadTurn && !at.Before(began) {
		d.took = max(at.Sub(began), time.Nanosecond)
		c := u.colleague(by)
		c.began, c.took, c.lagged = began, d.took, false
	}
}

// passOn moves the turn past each holder that is getting nowhere, or is not fit for it. neighbours gives the same duty of nearby segments.
func (u *Uploader) passOn(d *duty, fit func(ledger.Key) bool, neighbours func() []*duty, now time.Time) (farBehind ledger.Key) {
	holder := d.holder()
	held := now.Sub(d.turns[holder])
	if len(u.workers) > 1 && held > leastTurn && u.able(holder, now) && held > u.allowance(d, neighbours())<<min(d.slow, maxDoublings) {
		farBehind = holder
		u.colleague(holder).lagged = true
		d.slow++
		d.give(d.index+1, now)
	}
	for skipped := range d.rota {
		if fit(d.rota[(d.index+skipped)%len(d.rota)]) {
			if skipped > 0 {
				d.give(d.index+skipped, now)
			}
			break
		}
	}
	return farBehind
}

// allowance returns how long a holder may take. Nearby segments show at once that all have become slow, since those
// are not done either. Each node's last task stands in for them where there are few.
// A task that was begun before the turn does not count as quick, as the store may have become slow since, unless the holder has lagged already.
func (u *Uploader) allowance(held *duty, neighbours []*duty) time.Duration {
	holder := held.holder()
	var since time.Time
	if !u.colleague(holder).lagged {
		since = held.turns[holder]
	}
	var ofSegments, ofNodes []time.Duration
	for _, d := range neighbours {
		switch {
		case len(ofSegments) == comparedSegments:
		case !d.done && d.holder() != holder:
			ofSegments = append(ofSegments, taskTimeout)
		case d.took > 0 && d.by != holder && !d.turns[d.by].Before(since):
			ofSegments = append(ofSegments, d.took)
		}
	}
	for node, c := range u.colleagues {
		if node != holder && c.took > 0 && !c.began.Before(since) {
			ofNodes = append(ofNodes, c.took)
		}
	}
	if len(ofSegments)+len(ofNodes) == 0 {
		return blindTurn
	}
	factor := time.Duration(farBehindFactor)
	if held.urgent {
		factor = urgentFactor
	}
	return min(factor*max(median(ofSegments), median(ofNodes)), taskTimeout)
}

// median returns the higher of two in the middle, and 0 of none.
func median(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// able is only a hint. The archivers are silent while there is no work, and after an outage they
// find the store one by one. So all get time to speak, from when this node could begin.
func (u *Uploader) able(node ledger.Key, now time.Time) bool {
	if node == u.self {
		return now.After(u.backoffUntil) && !u.excused
	}
	return u.colleague(node).saysReady(now) || now.Sub(u.busySince) < silentAfter
}

// canBeChecked reports whether some node that may check an uploader's segments for this store is able to.
// Only some pairs of hospitals count for a store, so one node's silence can leave another's uploads worthless.
func (u *Uploader) canBeChecked(uploader ledger.Key, now time.Time) bool {
	return slices.ContainsFunc(u.workers, func(node ledger.Key) bool { return u.archivers.Pairs(uploader, node) && u.able(node, now) })
}
