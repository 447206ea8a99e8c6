package follow

import (
	"errors"
	"iter"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// A parent that lives answers within pollFor. One that is not proven has been sent a probe.
	leastTimeout = 2 * pollFor
	probeTimeout = 300 * time.Millisecond // for a candidate parent's first answer: a few round trips
	provenFor    = 3 * time.Second        // after it was last heard

	retryAfter = 250 * time.Millisecond // between searches, when all are avoided

	// A replica that is not among the first tries one acceptor in resortEvery searches.
	// A site that was cut off would otherwise descend on them when it came back.
	firstRanks  = 21
	resortEvery = 4

	// After so many searches in a row, a replica also tries the members that it has seen leave.
	lostSearches = 16
)

// A parentage is the nodes that a follower may take the log from.
type parentage struct {
	parents map[ledger.Key]*parent // every candidate that has been looked at
	polled  []*parent              // the primary parent, and then its hedges
	search  int                    // how often it has run out of candidates since a replica last had it as primary parent
	lost    int                    // and since it last had any present member as that

	searchAt time.Duration // when the next search may begin
	unledAt  time.Duration // when it last left a primary parent that heard no leader

	// These follow from the membership, the charter, the seeds and the search.
	place
	planned    bool
	member     int // this node's index in the membership, or -1 if that lacks its node info
	membership *state.Membership
	charter    *ledger.Charter
	seedCount  int
	confirmed  []Contact

	surveys  int           // how many other nodes a gateway-only node has asked besides its parent
	surveyAt time.Duration // when it may ask the next
}

// A parent is a candidate, and what it has done.
type parent struct {
	key        ledger.Key
	heardAt    time.Duration
	unledSince time.Duration // since when it has known of no leader, or 0
	silent     bool          // it is avoided until it is heard, and no longer
	astray     bool          // its last blocks did not follow this node's

	polling
}

// unplaced reports whether the tree has no place for this node, as far as it knows.
func (f *spanFollower) unplaced() bool { return f.config.NodeInfo.GatewayOnly || f.member < 0 }

// proven reports whether a parent has answered lately. It says nothing of what the parent sent.
func (f *spanFollower) proven(p *parent) bool { return f.now < p.heardAt+provenFor }

// led reports whether a parent has answered lately, and knew of a leader.
func (f *spanFollower) led(p *parent) bool { return f.proven(p) && p.unledSince == 0 }

// relayed reports whether a parent is a replica that takes the log from others.
func (f *spanFollower) relayed(p *parent) bool {
	m := f.status.Membership.Member(p.key)
	return m != nil && m.Relayed()
}

// timeout is how long a parent may owe an answer. It is longer when answers are slow, as on a thin link.
func (f *spanFollower) timeout() time.Duration {
	return max(leastTimeout, lateFactor*f.usual)
}

// primary returns the parent whose news counts and that is always asked for spans, or nil.
func (f *spanFollower) primary() *parent {
	if len(f.polled) == 0 {
		return nil
	}
	return f.polled[0]
}

// available yields the candidates that are not avoided, best first.
// It probes silent ones now and then, and they are available once they have answered.
func (f *spanFollower) available() iter.Seq[*parent] {
	return func(yield func(*parent) bool) {
		for _, key := range f.candidates {
			if f.parents[key] == nil {
				f.parents[key] = &parent{key: key}
			}
			switch p := f.parents[key]; {
			case f.config.Health.backsOff(key, newOutlines):
			case p.silent:
				f.config.Health.BackOff(key, newOutlines)
				f.ask(p, spanAsk{})
			case !yield(p):
				return
			}
		}
	}
}

// choose picks the parents to poll. The first is
// the primary parent, unless it hears no leader and another does.
func (f *spanFollower) choose() {
	f.plan()
	f.polled = nil
	for p := range f.available() {
		f.polled = append(f.polled, p)
		if f.unplaced() || len(f.polled) > len(hedging) {
			break
		}
	}
	if i := slices.IndexFunc(f.polled, f.led); i > 0 && f.polled[0].unledSince > 0 {
		f.polled = slices.Concat(f.polled[i:i+1], f.polled[:i], f.polled[i+1:])
	}
	primary := f.primary()
	if primary != nil && f.lost > 0 && f.led(primary) && !f.hasLeft(primary.key) {
		f.planned = f.planned && f.lost < lostSearches
		f.lost = 0
	}
	switch {
	case primary != nil && f.search > 0 && f.led(primary) && f.relayed(primary):
		f.search = 0
		f.planned = false
	case primary == nil && f.now >= f.searchAt:
		f.search++
		f.lost++
		f.planned = false
		f.searchAt = f.now + retryAfter
		f.config.Health.shorten(newOutlines, retryAfter)
	}
}

// judge leaves the parents that have failed to answer.
func (f *spanFollower) judge() {
	for _, p := range f.parents {
		timeout := f.timeout()
		if !f.proven(p) {
			timeout = probeTimeout
		}
		switch {
		case p.asked != 0 && f.now > max(p.askedAt, p.heardAt)+timeout:
			if p.from > 0 {
				f.spanBytes = max(f.spanBytes/2, leastSpanBytes) // the link may be thin
			}
			f.leave(p, "it has fallen silent")
			p.silent = true
		case p == f.primary() && p.unledSince > 0 && f.now > max(p.unledSince, f.unledAt)+leastTimeout:
			f.leave(p, "it hears no leader")
			f.unledAt = f.now // with no leader anywhere, they are tried one at a time
		}
	}
}

// leave backs off from a parent, and forgets what it owes.
func (f *spanFollower) leave(p *parent, why string, args ...any) {
	if used := p.from > 0 || f.config.NodeInfo.GatewayOnly; used && f.proven(p) && !f.config.Health.backsOff(p.key, newOutlines) && f.latest.Leader != (ledger.Seat{}) {
		f.config.Logger.Info("left a parent", append([]any{"parent", f.status.Membership.NameOf(p.key), "why", why}, args...)...)
	}
	f.config.Health.BackOff(p.key, newOutlines)
	*p = parent{key: p.key}
}

// leaveLiar is leave for a parent that has sent something wrong.
func (f *spanFollower) leaveLiar(p *parent, err error) {
	f.leave(p, "it sent something wrong", "err", err)
	f.config.Health.Distrust(p.key)
	p.astray = errors.Is(err, errAstray)
}

// plan works out the candidates, if they may have changed.
func (f *spanFollower) plan() {
	membership := f.status.Membership
	seeds := f.introduced()
	var confirmed []Contact
	if f.config.Confirmed != nil {
		confirmed = f.config.Confirmed()
	}
	if f.planned && sameMembers(f.membership, membership) && f.charter == f.status.Charter && f.seedCount == len(seeds) && slices.Equal(f.confirmed, confirmed) {
		return
	}
	f.confirmed = confirmed
	for _, contact := range confirmed {
		f.config.Learn(contact.Key, contact.PeerAddress)
	}
	f.planned = true
	f.membership = membership
	f.charter = f.status.Charter
	f.seedCount = len(seeds)
	f.member = -1
	f.place = place{}
	if membership.Has(f.config.NodeInfo) {
		f.member = membership.Index(f.self)
	}
	if !f.unplaced() {
		f.place = newTree(membership).placeOf(f.self)
	}
	resorts := f.usable(f.resorts(seeds))
	switch {
	case f.rank < firstRanks: // it may try them all
	case f.search%resortEvery == 1:
		resorts = rotate(resorts, f.search/resortEvery)[:min(len(resorts), 1)]
	default:
		resorts = nil
	}
	f.candidates = f.usable(append(f.candidates, resorts...))
	if f.lost >= lostSearches && !f.config.NodeInfo.GatewayOnly {
		f.addFormerMembers()
	}
}

// addFormerMembers makes the last candidates of those that have left. They may have roles again, which only they could tell this node.
func (f *spanFollower) addFormerMembers() {
	for i := range f.membership.Members {
		if m := &f.membership.Members[i]; m.Key() != f.self && f.hasLeft(m.Key()) && !f.membership.IsRevoked(m.Key()) {
			f.config.Learn(m.Key(), m.PeerAddress)
			f.candidates = append(f.candidates, m.Key())
		}
	}
}

// hasLeft reports whether a member is released, or is leaving and has lost its seat, as far as this node knows.
func (f *spanFollower) hasLeft(key ledger.Key) bool {
	m := f.membership.Member(key)
	return m != nil && (m.Standing == state.Released || m.IsLeaver() && !f.isSeatedLeaver(m))
}

// isSeatedLeaver reports whether a leaver still votes. Its successor may not have the log until then.
func (f *spanFollower) isSeatedLeaver(m *state.Member) bool {
	if !m.IsLeaver() || f.membership.IsRevoked(m.Key()) {
		return false
	}
	_, seated := f.charter.Acceptors.SeatOf(m.Key())
	return seated
}

// resorts lists the nodes that may have the log at first hand.
func (f *spanFollower) resorts(seeds []ledger.Key) []ledger.Key {
	var named []ledger.Key
	contacts := f.latest.Acceptors
	if len(f.confirmed) > 0 {
		contacts = f.confirmed
	}
	for _, contact := range contacts {
		named = append(named, contact.Key)
	}
	named = rotate(named, int(f.self[0]))
	known := slices.Concat(rotate(f.membership.Keys(f.isSeatedLeaver), int(f.self[0])), rotate(acceptors(f.membership), int(f.self[0])))
	spares := f.membership.Keys((*state.Member).Spare) // they may be acceptors by now
	switch {
	case !f.unplaced():
		return slices.Concat(known, named, seeds, spares)
	case len(named) > 0:
		return slices.Concat(named, seeds)
	default:
		return slices.Concat(seeds, known, spares)
	}
}

// survey has a gateway-only node whose acceptors are in doubt ask the other nodes that it knows of, in turn.
// Its one parent may be a stolen key that answers well, and names no other.
func (f *spanFollower) survey() {
	if f.config.Confirmed == nil || len(f.confirmed) > 0 || f.now < f.surveyAt {
		return
	}
	others := f.usable(slices.Concat(f.introduced(), f.membership.Keys(func(*state.Member) bool { return true })))
	if len(others) == 0 {
		return
	}
	f.surveyAt = f.now + newsEvery
	f.surveys++
	key := others[f.surveys%len(others)]
	if f.parents[key] == nil {
		f.parents[key] = &parent{key: key}
	}
	f.ask(f.parents[key], spanAsk{})
}

// usable leaves out repeats, this node, and those that have left.
func (f *spanFollower) usable(keys []ledger.Key) (usable []ledger.Key) {
	for _, key := range keys {
		if key != f.self && key != (ledger.Key{}) && !slices.Contains(usable, key) && !f.hasLeft(key) {
			usable = append(usable, key)
		}
	}
	return usable
}

// sameMembers reports whether two memberships share their list, as they do when only retention has moved.
func sameMembers(a, b *state.Membership) bool {
	return len(a.Members) == len(b.Members) && &a.Members[0] == &b.Members[0]
}
