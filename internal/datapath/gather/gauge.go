package gather

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// The spare rate never falls below leastSpare, in bytes a second, so custody is restored however busy the link is.
	leastSpare = 4 << 20
	firstSpare = 16 << 20
	// This much need not wait, after a rest.
	burstBytes = 768 << 10
	burstTime  = 10 * time.Millisecond

	pingEvery   = 20 * time.Millisecond
	echoLife    = 10 * pingEvery
	targetDelay = 8 * time.Millisecond
	// At each ping the rate is multiplied by one of these. It races only while no queue has been seen for calmAfter.
	race, creep, slowDown = 1.15, 1.05, 0.85
	calmAfter             = 2 * time.Second

	// The least round trip to a node is that of the last one or two such periods, since routes change.
	basePeriod = time.Minute

	// The gauge rests this long after anything last had to wait, or took much.
	restAfter = time.Second

	// With an archive, an acceptor pings the others at least this often. One that has
	// echoed nothing for lostAfter is a lost holder, and is reported for lostFor.
	watchEvery = 250 * time.Millisecond
	lostFor    = time.Second
)

// A direction is one side of this node's link.
type direction int

const (
	inward direction = iota
	outward
)

// A gauge finds the rate that the link has to spare, as LEDBAT does (RFC 6817). While anything waits for
// that rate, it pings a few nodes. A round trip longer than the least is queueing, which appends suffer too.
// The rate rises while the median delay is under a target, and otherwise falls. So no one node can sway it.
type gauge struct {
	*Gatherer
	start  time.Time
	wanted signal

	mu       sync.Mutex
	spare    [2]spare
	paths    map[ledger.Key]*path
	waitedAt time.Time
	queuedAt time.Time
	delay    time.Duration                // the last median
	unheard  map[ledger.Key]time.Duration // how long each seated acceptor has been pinged in vain
}

type spare struct {
	rate   float64   // bytes a second
	freeAt time.Time // when all that has been reserved is paid for
	booked int       // bytes, since the last adjustment
	used   float64   // bytes a second, over the last few
	waited bool      // since the last adjustment
	lately float64   // bytes reserved, fading over about a second
	usedAt time.Time
}

// A path is the echoes from one node.
type path struct {
	trips    [3]time.Duration // the latest; the least of them counts, so that one burst does not
	bases    [2]time.Duration
	rebaseAt time.Time
	heardAt  time.Time
}

func newGauge(g *Gatherer) *gauge {
	return &gauge{Gatherer: g, start: time.Now(), wanted: newSignal(), spare: [2]spare{{rate: firstSpare}, {rate: firstSpare}}, paths: map[ledger.Key]*path{}}
}

// SpareIn takes bytes from what the live log leaves of the inward link, and returns how long to wait for them.
func (g *Gatherer) SpareIn(bytes int) time.Duration { return g.gauge.reserve(inward, bytes) }

// SpareOut is SpareIn for the outward link.
func (g *Gatherer) SpareOut(bytes int) time.Duration { return g.gauge.reserve(outward, bytes) }

// reserve takes bytes from the spare rate, in turn with other callers, and returns how long the caller must wait.
func (g *gauge) reserve(d direction, bytes int) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	s, now := &g.spare[d], time.Now()
	if earliest := now.Add(-max(burstTime, time.Duration(burstBytes/s.rate*float64(time.Second)))); s.freeAt.Before(earliest) {
		s.freeAt = earliest
	}
	s.freeAt = s.freeAt.Add(time.Duration(float64(bytes) / s.rate * float64(time.Second)))
	// A steady caller that the present rate suits keeps the gauge awake, or the rate would be forgotten under it.
	s.lately = s.lately*math.Exp(-now.Sub(s.usedAt).Seconds()) + float64(bytes)
	s.booked += bytes
	s.waited, s.usedAt = s.waited || s.freeAt.After(now), now
	if s.freeAt.After(now) || s.lately > firstSpare/2 {
		g.waitedAt = now
		g.wanted.raise()
	}
	return s.freeAt.Sub(now)
}

func (g *gauge) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for wanted := g.wanted; ; {
		select {
		case <-ctx.Done():
			return
		case <-wanted:
		case <-timer.C:
		}
		view := g.config.View()
		plan, measuring := g.currentPlan(view), g.adjust()
		excuse := plan.replica() && g.excuses.asks()
		if excuse {
			g.excuses.hear(g.config.Self)
		}
		var nodes []ledger.Key
		wait := idleRest
		switch wanted = g.wanted; {
		case measuring:
			nodes, wait, wanted = plan.neighbours(), pingEvery, nil
		case excuse:
			nodes, wait = plan.neighbours(), watchEvery
		case plan.acceptor && g.config.Archived:
			nodes, wait = plan.holders, watchEvery
		}
		g.notePings(view.Charter.Acceptors, nodes, wait)
		frame := encode(&ping{Excuse: excuse, Stamp: uint64(time.Since(g.start)) + 1}) //nolint:gosec // not negative
		for _, node := range nodes {
			g.config.Send(node, AskLane, frame)
		}
		timer.Reset(wait)
	}
}

// notePings counts silence by the pings, not by the clock, so that a node that was paused blames no one.
func (g *gauge) notePings(seated ledger.Group, nodes []ledger.Key, wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	unheard := map[ledger.Key]time.Duration{}
	for _, node := range nodes {
		if _, ok := seated.SeatOf(node); ok {
			unheard[node] = g.unheard[node] + wait
		}
	}
	g.unheard = unheard
}

// adjust moves the spare rates, and reports whether they are in demand.
func (g *gauge) adjust() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	var delays []time.Duration
	for node, p := range g.paths {
		if age := now.Sub(p.heardAt); age < echoLife {
			delays = append(delays, slices.Min(p.trips[:])-slices.Min(p.bases[:]))
		} else if age > 2*basePeriod {
			delete(g.paths, node)
		}
	}
	resting, delay, before := now.Sub(g.waitedAt) > restAfter, median(delays), g.delay
	g.delay = delay
	// A cut takes a while to show. Cutting again before then, or while a short queue drains, would idle the link.
	cut := delay > targetDelay && (delay >= before || delay > 4*targetDelay) && now.Sub(g.queuedAt) > 3*pingEvery+delay/2
	if cut {
		g.queuedAt = now
	}
	for d := range g.spare {
		s := &g.spare[d]
		s.used, s.booked = s.used+(float64(s.booked)/pingEvery.Seconds()-s.used)/4, 0
		switch {
		case resting:
			s.rate = firstSpare
		case cut:
			s.rate = max(min(s.rate, max(s.used, s.rate*3/4))*max(slowDown-delay.Seconds()*4, 0.5), leastSpare)
		case len(delays) == 0, delay > targetDelay:
		case s.freeAt.Before(now.Add(pingEvery)) && (!s.waited || s.used < s.rate*3/4): // something else is the limit
		case now.Sub(g.queuedAt) > calmAfter && delay < targetDelay/2:
			s.rate *= race
		default:
			s.rate *= creep
		}
		s.waited = false
	}
	return !resting
}

func (g *gauge) onEcho(from ledger.Key, m *ping) {
	plan := g.currentPlan(g.config.View())
	trip := time.Since(g.start) - time.Duration(m.Stamp-1) //nolint:gosec // a wild stamp spoils only its sender's path
	if m.Stamp == 0 || trip < 0 || !slices.Contains(plan.neighbours(), from) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.unheard, from)
	p, now := g.paths[from], time.Now()
	if p == nil {
		p = &path{trips: [3]time.Duration{trip, trip, trip}, bases: [2]time.Duration{trip, trip}}
		g.paths[from] = p
	}
	if now.After(p.rebaseAt) {
		p.bases, p.rebaseAt = [2]time.Duration{trip, p.bases[0]}, now.Add(basePeriod)
	}
	p.trips, p.bases[0], p.heardAt = [3]time.Duration{trip, p.trips[0], p.trips[1]}, min(p.bases[0], trip), now
}

// lostHolder reports whether a seated acceptor has just fallen silent.
func (g *gauge) lostHolder() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, silence := range g.unheard {
		if silence > lostAfter && silence <= lostAfter+lostFor {
			return true
		}
	}
	return false
}
