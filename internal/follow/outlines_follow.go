package follow

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	idleTick = pollFor + maxPause    // so that an idle primary parent's answers leave the timer nothing to do
	busyTick = 20 * time.Millisecond // while a parent is in doubt

	// maxStrangers bounds the keys that one parent has named as acceptors, and that nothing has borne out since.
	maxStrangers = 8 * ledger.MaxGroupSeats
)

// A spanFollower takes the log from parents. It belongs to one goroutine.
type spanFollower struct {
	*Relay
	parentage
	status *paxos.Status
	now    time.Duration // since long before the start, less any pauses
	lastID uint64

	taken      ledger.Tip    // the core's last block, which its status may not show yet
	known      ledger.Round  // the last round of a lineage that takes several answers, or zero
	grewAt     time.Duration // when the core last took a span
	usual      time.Duration // from an ask to its answer, when the parent did not wait
	busy       bool          // by the last span
	spanBytes  uint64        // to ask for
	collecting chain.Collecting

	hurriedAsk  hurriedAsk
	hurryBudget hurryBudget

	latest    News
	named     map[ledger.Key][]Contact  // on a gateway-only node: the acceptors by each other node's word
	strangers map[ledger.Key]ledger.Key // for each key that is only hearsay: the parent that first named it
	admitted  bool                      // by the primary parent's word
	primaryAt time.Duration             // when those came
	touchedAt time.Duration             // when any parent last answered that has not left
	reportAt  time.Duration
}

// A spanArrival is a response, or what was wrong with one.
type spanArrival struct {
	from     ledger.Key
	response *spanReply
	err      error
}

func newSpanFollower(r *Relay) *spanFollower {
	// An answer to an earlier incarnation must match no ask of this one.
	f := &spanFollower{Relay: r, status: r.status.Load(), now: clockStart, spanBytes: mostSpanBytes / 4}
	f.lastID = uint64(f.status.Seat.Incarnation) >> 1
	f.parents = map[ledger.Key]*parent{}
	f.named = map[ledger.Key][]Contact{}
	f.strangers = map[ledger.Key]ledger.Key{}
	return f
}

func (f *spanFollower) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for wall, wait := time.Now(), time.Duration(0); ; {
		var arrived []spanArrival
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-f.hurried:
		case a := <-f.arrivals:
			arrived = append(arrived, a)
		}
		for range len(f.arrivals) { // no parent is late whose answer is here
			arrived = append(arrived, <-f.arrivals)
		}
		// The clock stands still while the process does, so that a node that was
		// starved or paused does not blame its parents.
		f.now += min(time.Since(wall), wait+maxPause)
		wall = time.Now()
		f.status = f.Relay.status.Load()
		for i := range arrived {
			f.onArrival(ctx, &arrived[i])
		}
		wait = f.step()
		timer.Reset(wait)
	}
}

// step does what is due, and says how long it may be until the next.
func (f *spanFollower) step() time.Duration {
	defer f.announce()
	f.report()
	if !f.status.Relayed {
		if len(f.parents) > 0 {
			f.parentage = parentage{parents: map[ledger.Key]*parent{}}
		}
		return idleTick
	}
	f.judge()
	f.choose()
	f.survey()
	f.hurry()
	wait := f.askSpans() - f.now
	if f.primary() == nil || slices.ContainsFunc(f.polled, func(p *parent) bool { return !f.proven(p) }) {
		return min(wait, busyTick)
	}
	return wait
}

func (f *spanFollower) onArrival(ctx context.Context, a *spanArrival) {
	p := f.parents[a.from]
	switch {
	case f.takeHurried(ctx, a), p == nil:
		return
	case a.err != nil:
		f.leaveLiar(p, a.err)
		return
	case p.silent:
		p.silent = false
		f.config.Health.forgive(p.key, newOutlines)
	}
	p.heardAt = f.now
	if !f.hasLeft(p.key) {
		f.touchedAt = f.now
	}
	f.onNews(p, a.response)
	if a.response.Refused {
		f.leave(p, "it is full, or has nothing to give")
	} else {
		f.onSpan(ctx, p, a.response)
	}
}

// reached returns the last block that the core has committed.
func (f *spanFollower) reached() ledger.Tip {
	if committed := &f.status.Committed; committed.Height > f.taken.Height {
		return committed.Tip()
	}
	return f.taken
}

// onNews takes what every response says of the cluster.
func (f *spanFollower) onNews(p *parent, news *spanReply) {
	if len(f.confirmed) > 0 {
		clear(f.named)
	}
	if f.config.Confirmed != nil {
		f.named[p.key] = news.Acceptors
	}
	if len(news.Acceptors) > 0 && !slices.Equal(news.Acceptors, f.latest.Acceptors) && news.Committed >= f.status.Committed.Height && f.makeRoom(p, news.Acceptors) {
		f.latest.Acceptors = news.Acceptors
		f.planned = false
		for _, contact := range news.Acceptors {
			if !f.knows(contact.Key) {
				f.config.Learn(contact.Key, contact.PeerAddress)
			}
		}
	}
	if news.Leader != (ledger.Seat{}) {
		p.unledSince = 0
	} else if p.unledSince == 0 {
		p.unledSince = f.now
	}
	if p == f.primary() && !news.Refused {
		f.latest.Leader = news.Leader
		f.latest.HealthyThrough = news.HealthyThrough
		f.latest.Committed = news.Committed
		f.admitted = news.Admitted
		f.primaryAt = f.now
	}
}

// knows reports whether a key is a node's by more than a parent's word.
func (f *spanFollower) knows(key ledger.Key) bool {
	return f.status.Membership.Member(key) != nil || slices.ContainsFunc(f.confirmed, func(c Contact) bool { return c.Key == key })
}

// makeRoom counts the strangers that a parent names against it, unless they are too many. The network never forgets a key.
func (f *spanFollower) makeRoom(p *parent, named []Contact) bool {
	brought := 0
	for key, by := range f.strangers {
		if f.knows(key) {
			delete(f.strangers, key)
		} else if by == p.key {
			brought++
		}
	}
	named = slices.DeleteFunc(slices.Clone(named), func(c Contact) bool {
		_, counted := f.strangers[c.Key]
		return counted || f.knows(c.Key)
	})
	if brought+len(named) > maxStrangers {
		return false
	}
	for _, contact := range named {
		f.strangers[contact.Key] = p.key
	}
	return true
}

// ask completes an ask, sends it, and returns its ID.
func (f *spanFollower) ask(p *parent, a spanAsk) uint64 {
	f.lastID++
	a.Known = ledger.MaxRound(f.known, f.reached().Round)
	a.ID = f.lastID
	if f.unplaced() {
		a.NodeInfo = f.nodeInfo()
	}
	f.expect(p.key)
	f.config.Send(p.key, a.frame())
	return a.ID
}

// nodeInfo returns this node's own. The core signs it again if the log has a later one.
func (f *spanFollower) nodeInfo() *state.NodeInfo {
	if f.status.NodeInfo.Serial > f.config.NodeInfo.Serial {
		return &f.status.NodeInfo
	}
	return &f.config.NodeInfo
}

// heard returns this node's part of the census.
func (f *spanFollower) heard() bitmap {
	if f.unplaced() {
		return f.census.below()
	}
	return f.census.below().with(f.member)
}

// report passes on what no parent can: the node info of an unplaced node to the leader, or a census
// to all the nodes that are not relayed to, so that any of them can give the status.
func (f *spanFollower) report() {
	var a spanAsk
	var to []ledger.Key
	switch leader := f.latest.Leader.Node; {
	case f.now < f.reportAt:
	case !f.status.Relayed:
		a.Heard = f.census.below()
		if len(a.Heard) > 0 {
			to = f.status.Membership.Keys(func(m *state.Member) bool { return m.Key() != f.self && m.Standing != state.Released && !m.Relayed() })
		}
	case f.unplaced() && !f.admitted && leader != (ledger.Key{}) && leader != f.self:
		a.NodeInfo = f.nodeInfo()
		to = []ledger.Key{leader}
	}
	for _, node := range to {
		f.reportAt = f.now + reportEvery
		f.config.Send(node, a.frame())
	}
}

// announce shows the rest of the node what has changed.
func (f *spanFollower) announce() {
	news := f.latest
	news.Acceptors = nil
	for _, named := range f.named { // so that no node's word hides another's
		news.Acceptors = append(news.Acceptors, named...)
	}
	news.InTouch = f.now < f.touchedAt+wordLife
	if f.now > f.primaryAt+max(wordLife, f.timeout()) {
		news.Leader = ledger.Seat{}
		news.HealthyThrough = 0
	}
	if f.news.Swap(&news).Leader != news.Leader {
		f.config.Changed()
	}
	var keys []ledger.Key
	for _, p := range f.polled {
		keys = append(keys, p.key)
	}
	// It may be this node that has gone astray. The fork detector finds out, by comparing heads with the parent that was left.
	for _, key := range f.candidates {
		if p := f.parents[key]; p != nil && p.astray && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	f.chosen.Store(&keys)
}
