package relay

import (
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	// A parent is left when it has owed an answer for as long as the follower's
	// patience. That grows with each guide left, in case it is the link that is thin.
	leastPatience = 2 * pollFor
	mostPatience  = 32 * time.Second

	// A parent this far behind the guide is left. One a hop or two behind only gets no
	// stripes: if those were left too, all would crowd towards the acceptors.
	maxLag = 500 * time.Millisecond

	shunFor    = 10 * time.Second
	retryAfter = 250 * time.Millisecond // when all are shunned

	// A follower that has lost all its parents tries this many times as many at once:
	// every standby and some acceptors, so that one try is enough.
	searchFactor = standbys/stripes + 1
)

// A parentage is the parents that a follower has, and those that it might.
type parentage struct {
	parents  []*parent // the guide first
	patience time.Duration
	orphaned bool // it left its guide while no other parent answered, and no guide has answered since
	judgedAt time.Duration
	shunned  map[ledger.Key]time.Duration // until when

	// These follow from the roster and the seeds.
	candidates []ledger.Key // nil when they must be worked out again
	rank       int          // this node's place in the roster, or -1 if that lacks its card
	roster     *state.Roster
	seedCount  int
}

// A parent's times are 0 while there is nothing to time.
type parent struct {
	key    ledger.Key
	proven bool // it has answered

	owesSince  time.Duration // it has owed an answer since then
	lateSince  time.Duration // it has been late with a stripe since then
	staleSince time.Duration // it has been behind the guide since then, and has yet to reach staleAt
	staleAt    ledger.Height // what had been named then
	unledSince time.Duration // it has known of no leader since then

	heardAt    time.Duration
	usefulAt   time.Duration // when it last sent a block that was missing
	lastStripe uint64        // the ID of the last ask for one

	claim     ledger.Height // what it says that it has committed; kept until this node has reached that
	claimedAt time.Duration
	outrunAt  time.Duration // when it lost its place as the guide to a parent that was ahead
}

func (f *follower) parent(key ledger.Key) *parent {
	if i := slices.IndexFunc(f.parents, func(p *parent) bool { return p.key == key }); i >= 0 {
		return f.parents[i]
	}
	return nil
}

// hear notes a parent's news, and makes it the guide if it would be a better one.
func (f *follower) hear(p *parent, news *parcel) {
	p.proven, p.owesSince, p.heardAt = true, 0, f.now
	if news.Committed >= f.marks[0] {
		p.staleSince = 0
	} else if p.staleSince == 0 || news.Committed >= p.staleAt {
		p.staleSince, p.staleAt = f.now, f.reached().Height
	}
	if news.Leader != (ledger.Seat{}) {
		p.unledSince = 0
	} else if p.unledSince == 0 {
		p.unledSince = f.now
	}
	reached := f.reached().Height
	if p.claim <= reached && !f.config.Card.GatewayOnly {
		p.claim, p.claimedAt = news.Committed, f.now
	}
	guide := f.parents[0]
	planned := slices.Index(f.candidates, p.key) < slices.Index(f.candidates, guide.key) && f.now > p.outrunAt+shunFor
	if p.unledSince == 0 && news.Committed >= reached && p.lateSince == 0 && (planned || guide.unledSince > 0 || !guide.proven) {
		f.promote(p)
	}
}

func (f *follower) promote(p *parent) {
	if i := slices.Index(f.parents, p); i > 0 {
		f.parents[0], f.parents[i], f.asked = p, f.parents[0], ask{}
		f.forgive()
	}
}

// forgive gives the guide its full time to bring what the parents have claimed.
func (f *follower) forgive() {
	for _, p := range f.parents {
		p.claimedAt = f.now
	}
}

// expect sets the follower's patience, within its bounds.
func (f *follower) expect(patience time.Duration) {
	f.patience = min(max(patience, leastPatience), mostPatience)
}

// outrun reports whether a parent has claimed blocks that the guide has yet to name.
func (f *follower) outrun() bool {
	return slices.ContainsFunc(f.parents, func(p *parent) bool { return p.claim > f.reached().Height })
}

// judge leaves the parents that have failed.
func (f *follower) judge() {
	f.judgedAt = f.now
	over := func(since, limit time.Duration) bool { return since > 0 && f.now > since+limit }
	for _, p := range slices.Clone(f.parents) {
		// A guide's only excuse for not naming a block is that it has it, and earlier ones are on their way.
		guide, outrunAfter := p == f.parents[0], f.patience/8
		if len(f.spans) > 0 && p.claim <= f.latest.Committed {
			outrunAfter = f.patience
		}
		switch ahead := p.claim > f.reached().Height; {
		case !p.proven && !guide && over(p.owesSince, f.patience/2):
			f.leave(p, "it does not answer")
		case over(p.owesSince, f.patience), guide && f.asked.ID != 0 && over(max(f.askedAt, p.usefulAt), f.patience):
			if f.leave(p, "it has fallen silent"); guide && p.proven {
				f.expect(f.patience * 3 / 2)
			}
		case over(p.lateSince, f.patience):
			f.leave(p, "its stripes are late")
		case !guide && over(p.staleSince, maxLag):
			f.leave(p, "it lags")
		case guide && over(p.unledSince, leastPatience):
			f.leave(p, "it hears no leader")
		case guide && ahead && over(p.claimedAt, outrunAfter+f.patience/3):
			f.leave(p, "it holds back blocks")
			f.expect(f.patience * 3 / 2)
		case !guide && ahead && over(p.claimedAt, outrunAfter):
			// The guide may only be waiting for its own, so it stays a parent.
			f.parents[0].outrunAt = f.now
			f.promote(p)
		}
	}
}

// leave drops a parent that has failed, and shuns it for a while.
func (f *follower) leave(p *parent, why string, args ...any) {
	if p.proven && f.latest.Leader != (ledger.Seat{}) {
		f.config.Logger.Info("left a parent", append([]any{"parent", f.status.Roster.NameOf(p.key), "why", why}, args...)...)
	}
	f.shunned[p.key] = f.now + shunFor
	guide := p == f.parents[0]
	if f.drop(p); guide {
		f.orphaned = f.orphaned || !slices.ContainsFunc(f.parents, func(p *parent) bool { return p.proven && p.owesSince == 0 })
	}
}

func (f *follower) drop(p *parent) {
	i := slices.Index(f.parents, p)
	if f.parents = slices.Delete(f.parents, i, i+1); i > 0 {
		return
	}
	f.asked, f.spans, f.marks = ask{}, nil, [2]ledger.Height{} // only the guide answers for its headers
	if best := slices.IndexFunc(f.parents, func(p *parent) bool { return p.proven && p.unledSince == 0 }); best > 0 {
		f.promote(f.parents[best])
	}
	if f.forgive(); len(f.parents) > 0 && f.parents[0].unledSince > 0 {
		f.parents[0].unledSince = f.now // with no leader anywhere, one parent a second is tried
	}
}

// choose makes the parents the guide and the best other candidates.
func (f *follower) choose() {
	f.plan()
	width := stripes
	if f.guest() {
		width = 1
	}
	if f.orphaned {
		width *= searchFactor
	}
	var best []ledger.Key
	if len(f.parents) > 0 && slices.Contains(f.candidates, f.parents[0].key) {
		best = append(best, f.parents[0].key)
	}
	for _, key := range f.candidates {
		if len(best) < width && f.now >= f.shunned[key] && !slices.Contains(best, key) {
			best = append(best, key)
		}
	}
	if len(best) == 0 { // try them all again, but not at once
		for key := range f.shunned {
			f.shunned[key] = min(f.shunned[key], f.now+retryAfter)
		}
	}
	for _, p := range slices.Backward(slices.Clone(f.parents)) {
		if !slices.Contains(best, p.key) {
			f.drop(p)
		}
	}
	for _, key := range best {
		if f.parent(key) == nil {
			delete(f.shunned, key)
			f.parents = append(f.parents, &parent{key: key})
		}
	}
}

// plan works out the candidates, if they may have changed.
func (f *follower) plan() {
	roster, seeds := f.status.Roster, f.introduced()
	if f.candidates != nil && sameMembers(f.roster, roster) && f.seedCount == len(seeds) {
		return
	}
	f.roster, f.seedCount, f.rank = roster, len(seeds), -1
	if roster.Has(f.config.Card) {
		f.rank = roster.Index(f.self)
	}
	var named []ledger.Key
	for _, contact := range f.latest.Acceptors {
		named = append(named, contact.Key)
	}
	named = rotate(named, int(f.self[0]))
	spares := roster.Keys((*state.Member).Spare) // they may be acceptors by now
	switch {
	case !f.guest():
		f.candidates = slices.Concat(candidates(roster, f.self), named, seeds, spares)
	case len(named) > 0:
		f.candidates = slices.Concat(named, seeds)
	default:
		f.candidates = slices.Concat(seeds, rotate(acceptors(roster), int(f.self[0])), spares)
	}
	f.candidates = slices.DeleteFunc(f.candidates, func(key ledger.Key) bool {
		m := roster.Member(key)
		return key == f.self || m != nil && (m.Standing == state.Released || m.Departing())
	})
}
