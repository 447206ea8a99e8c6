package relay

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	tickEvery  = pollFor + busyTick    // so that an idle guide's answers leave the timer nothing to do
	busyTick   = 50 * time.Millisecond // while a parent is in doubt
	gatherTick = 20 * time.Millisecond // while stripes are awaited

	glanceEvery  = time.Second
	suspectAfter = 150 * time.Millisecond // without a span from the guide; then it glances at every parent
	newsLife     = 2 * time.Second
)

// A follower takes the log from parents. It belongs to one goroutine.
type follower struct {
	*Relay
	status *view
	wall   time.Time
	now    time.Duration // since the start, less any pauses
	lastID uint64

	parentage
	gathering

	latest    News
	guidedAt  time.Duration // when latest came
	touchedAt time.Duration // when any parent last answered
	admitted  bool          // by the guide's word
	glanceAt  time.Duration
	glances   int
	suspected time.Duration // the spanAt after which it last glanced at every parent
	reportAt  time.Duration
}

// An arrival is a parcel, or the reason why a frame was none.
type arrival struct {
	from ledger.Key
	*parcel
	bytes int
	err   error
}

func newFollower(r *Relay) *follower {
	// An answer to an earlier life must match no ask of this one.
	f := &follower{Relay: r, wall: time.Now(), now: time.Hour, lastID: uint64(r.view.Load().Seat.Life) >> 1}
	f.patience, f.shunned = leastPatience, map[ledger.Key]time.Duration{}
	return f
}

func (f *follower) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for wait := time.Duration(0); ; {
		var next *arrival
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case a := <-f.parcels:
			next = &a
		}
		// The clock stands still while the process does, so that a node that was
		// starved or paused does not blame its parents.
		f.now, f.wall, f.status = f.now+min(time.Since(f.wall), wait+busyTick), time.Now(), f.view.Load()
		if next != nil {
			f.onArrival(next)
		}
		if len(f.parcels) == 0 || f.now > f.judgedAt+tickEvery { // no parent is late whose answer is here
			wait = f.step(ctx)
			timer.Reset(wait)
		}
	}
}

// step does what is due, and says how long it may be until the next.
func (f *follower) step(ctx context.Context) time.Duration {
	defer f.announce()
	f.report()
	if !f.status.Relayed {
		f.parents, f.gathering, f.judgedAt = nil, gathering{}, f.now
		return tickEvery
	}
	f.deliver(ctx)
	f.judge()
	f.choose()
	if len(f.parents) == 0 {
		return busyTick
	}
	f.glance()
	if f.config.Card.GatewayOnly {
		return tickEvery
	}
	wait := f.askGuide()
	switch f.askStripes(); {
	case len(f.spans) > 0:
		return min(wait, gatherTick)
	case f.outrun() || slices.ContainsFunc(f.parents[min(1, len(f.parents)):], func(p *parent) bool { return p.owesSince > 0 }):
		return min(wait, busyTick)
	case f.suspected != f.spanAt:
		return min(wait, f.spanAt+suspectAfter-f.now)
	}
	return wait
}

func (f *follower) onArrival(a *arrival) {
	p := f.parent(a.from)
	if p == nil {
		return
	}
	if a.err != nil {
		f.leave(p, "it sent something wrong", "err", a.err)
		return
	}
	f.touchedAt = f.now
	if len(a.Acceptors) > 0 && !slices.Equal(a.Acceptors, f.latest.Acceptors) && a.Committed >= f.status.Committed.Height {
		f.latest.Acceptors, f.candidates = a.Acceptors, nil
		for _, contact := range a.Acceptors {
			if f.status.Roster.Member(contact.Key) == nil {
				f.config.Learn(contact.Key, contact.PeerAddress)
			}
		}
	}
	if a.Refused {
		f.leave(p, "it is full, or has nothing to give")
		return
	}
	f.hear(p, a.parcel)
	if p == f.parents[0] {
		f.latest.Leader, f.latest.HealthyThrough, f.latest.Committed = a.Leader, a.HealthyThrough, a.Committed
		f.admitted, f.guidedAt = a.Admitted, f.now
	}
	if a.ID != 0 && a.ID == f.asked.ID && p == f.parents[0] {
		f.onSpan(a)
	} else {
		f.onStripe(p, a.Blocks)
	}
}

// guest reports whether the plan has no place for this node, as far as it knows.
func (f *follower) guest() bool { return f.config.Card.GatewayOnly || f.rank < 0 }

// ask completes an ask, and sends it.
func (f *follower) ask(p *parent, a ask) ask {
	f.lastID++
	a.ID, a.Known = f.lastID, f.reached().Round
	if f.guest() {
		a.Card = &f.config.Card
	}
	if p.owesSince == 0 {
		p.owesSince = f.now
	}
	f.config.Send(p.key, a.frame())
	return a
}

// glance asks the other parents, in turn, how far they have got. That shows up a
// guide that holds blocks back, and a dead parent before it is needed.
func (f *follower) glance() {
	others := f.parents[1:]
	if f.config.Card.GatewayOnly {
		others = f.parents
	}
	due := f.now >= f.glanceAt
	suspect := f.now >= f.spanAt+suspectAfter && f.suspected != f.spanAt
	if due {
		f.glanceAt, f.glances = f.now+glanceEvery, f.glances+1
	}
	if suspect {
		f.suspected = f.spanAt
	}
	for i, p := range others {
		if p.owesSince == 0 && (!p.proven || suspect || p.staleSince > 0 && f.now > p.heardAt+markEvery || due && i == f.glances%len(others)) {
			f.ask(p, ask{})
		}
	}
}

// report passes on what no parent can: a guest's card to the leader, or a census
// to all the nodes that are not relayed to, so that any of them can give the status.
func (f *follower) report() {
	var a ask
	var to []ledger.Key
	switch leader := f.latest.Leader.Node; {
	case f.now < f.reportAt:
	case !f.status.Relayed:
		if a.Heard = f.census.below(); len(a.Heard) > 0 {
			to = f.status.Roster.Keys(func(m *state.Member) bool { return m.Key() != f.self && m.Standing != state.Released && !m.Relayed() })
		}
	case f.guest() && !f.admitted && leader != (ledger.Key{}) && leader != f.self:
		a.Card, to = &f.config.Card, []ledger.Key{leader}
	}
	for _, node := range to {
		f.reportAt = f.now + reportEvery
		f.config.Send(node, a.frame())
	}
}

// announce shows the rest of the node what has changed.
func (f *follower) announce() {
	news := f.latest
	if news.InTouch = f.now < f.touchedAt+newsLife; f.now > f.guidedAt+newsLife+f.patience-leastPatience {
		news.Leader, news.HealthyThrough = ledger.Seat{}, 0
	}
	if f.news.Swap(&news).Leader != news.Leader {
		f.config.Changed()
	}
	if !slices.EqualFunc(f.parents, f.Parents(), func(p *parent, key ledger.Key) bool { return p.key == key }) {
		var keys []ledger.Key
		for _, p := range f.parents {
			keys = append(keys, p.key)
		}
		f.chosen.Store(&keys)
	}
}

// sameMembers reports whether two rosters share their list, as they do when only retention has moved.
func sameMembers(a, b *state.Roster) bool {
	return a != nil && len(a.Members) == len(b.Members) && &a.Members[0] == &b.Members[0]
}
