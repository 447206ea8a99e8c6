package follow

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/probe"
	"example.com/kestrel/ledger"
)

// A replica that is short of processor, or behind, sheds its forwarding. It says so, and every node then puts it last in
// the rota, as it does itself. So no body is sent twice, and no one has to find out by waiting which forwarder is slow.
// It judges itself against its mates, so when all are slow none sheds. See journal/design/shedding.md.
const (
	// On a busy log a replica sets a timer this often, to see how late the timer runs. It reports the mean.
	sampleEvery     = 10 * time.Millisecond
	loadReportEvery = wordLife / 4

	// It is short of processor if that delay is leastDelay more than twice its typical mate's, in two reports running.
	leastDelay = time.Millisecond
	// It is behind if its typical mate has got this much further, and twice that mate's own lag, in behindReports running.
	// Queues drain unevenly after a stall, and a replica that shed for that would slow the others' catching up.
	behindAfter   = 400 * time.Millisecond
	behindReports = 4

	// A replica that has shed its work soon looks well. So it goes on shedding for this long after it was last slow,
	// unless its mates have become as short of processor as it was, or wait matesLateAfter for their bodies.
	shedFor        = 15 * time.Second
	matesLateAfter = time.Second
	// One in so many of a group's forwarders may shed at once: the slowest.
	shedOneIn = 4

	// A replica also sheds while its own copies take over one part in this many of its link, if it writes over twice the mean.
	// It then reports heavyNeed, which puts it before any slow mate: the rota gives it little anyway, and a group cannot spare three.
	heavyOneIn = 4
	heavyNeed  = time.Hour
	// Copying can wait until this node or its typical mate lacks bodies of leisureLag ago, and then not for hasteFor.
	leisureLag = 300 * time.Millisecond
	hasteFor   = 5 * time.Second
)

// A shedder knows which replicas shed their forwarding, and decides whether this one does.
type shedder struct {
	*BodyFetcher
	shed      atomic.Pointer[[]ledger.Key] // in this node's group and the one above
	blockTime atomic.Uint64                // of the last committed block
	ownBytes  atomic.Uint64                // of the committed packs that this node signed
	leisure   atomic.Bool
	handicap  atomic.Int64 // tests add this to each delay, since a virtual clock is never late

	mu    sync.Mutex
	loads map[ledger.Key]load // this node's too
}

// A load is a replica's last report.
type load struct {
	at    time.Time
	delay time.Duration
	ahead time.Duration // of this node, when the report came
	lag   time.Duration // behind this node's last block, then
	sheds bool
}

func newShedder(g *BodyFetcher) *shedder {
	s := &shedder{BodyFetcher: g, loads: map[ledger.Key]load{}}
	s.shed.Store(new([]ledger.Key))
	return s
}

// shedding lists the replicas that come last in every rota. The list must not be changed.
func (s *shedder) shedding() []ledger.Key { return *s.shed.Load() }

// CanWait reports whether the log is busy and this replica's group is keeping up, so that copying should yield to appends. It is cheap.
func (g *BodyFetcher) CanWait() bool { return g.shedder.leisure.Load() }

func (s *shedder) commit(b *ledger.Block) {
	s.blockTime.Store(b.Time)
	for i := range b.Packs {
		if h := &b.Packs[i].PackHeader; h.Signer.Key == s.config.Self {
			s.ownBytes.Add(h.Bytes)
		}
	}
}

func (s *shedder) run(ctx context.Context) {
	var own slowness
	var logRate, ownRate float64 // bytes a second
	var heavyAt, lateAt time.Time
	for ctx.Err() == nil {
		began, bytes, ownBytes := time.Now(), s.walker.committedBytes.Load(), s.ownBytes.Load()
		view := s.config.View()
		plan := s.currentPlan(view)
		if plan.replica() && logRate > busyBytesPerSecond && reportsLoad(view.Membership.Protocol) {
			delay := s.timerDelay(ctx)
			typical, known := s.typicalMate(plan)
			probe.Trace("load", plan.self, delay, typical.delay, typical.ahead, typical.lag)
			own.update(delay, typical, known && s.restCanCarry(plan, logRate))
			if s.writesMuch(view, ownRate, logRate) {
				heavyAt = time.Now()
			}
			need := own.worst
			if time.Since(heavyAt) < shedFor {
				need = heavyNeed
			}
			s.report(plan, load{at: time.Now(), delay: cmp.Or(need, delay), sheds: need > 0})
		} else {
			await.Sleep(ctx, IdleRest)
		}
		s.review(plan)
		took := max(time.Since(began), loadReportEvery).Seconds()
		logRate = float64(s.walker.committedBytes.Load()-bytes) / took
		ownRate = float64(s.ownBytes.Load()-ownBytes) / took
		if plan.replica() && s.groupLag(plan) > leisureLag {
			lateAt = time.Now()
		}
		s.leisure.Store(logRate > busyBytesPerSecond && time.Since(lateAt) > hasteFor)
	}
}

// groupLag returns how far this node's bodies, or its typical mate's, are behind its last block.
func (s *shedder) groupLag(plan *groupPlan) time.Duration {
	mate, _ := s.typicalMate(plan)
	return max(mate.lag, between(s.reached(), s.blockTime.Load()))
}

func (s *shedder) writesMuch(view FetchView, ownRate, logRate float64) bool {
	if copiesWritten*ownRate < s.config.Link.Out.Rate()/heavyOneIn {
		return false
	}
	replicas := view.Membership.Keys(func(m *state.Member) bool { return m.Replica })
	return ownRate*float64(len(replicas)) > 2*logRate
}

// A slowness is a replica's verdict on itself.
type slowness struct {
	lastDelay time.Duration
	behindFor int           // reports running
	worst     time.Duration // the most that it has been late or behind since it asked to shed, or 0 if it does not ask
	slowAt    time.Time
}

func (s *slowness) update(delay time.Duration, mate load, mayShed bool) {
	lasting := min(delay, s.lastDelay)
	s.lastDelay = delay
	s.behindFor++
	if mate.ahead <= behindAfter+2*mate.lag {
		s.behindFor = 0
	}
	switch {
	case mayShed && s.behindFor >= behindReports:
		s.worst, s.slowAt = max(s.worst, mate.ahead), time.Now()
	case mayShed && lasting > leastDelay+2*mate.delay:
		s.worst, s.slowAt = max(s.worst, lasting), time.Now()
	case s.worst <= leastDelay+mate.delay, mate.lag > matesLateAfter, time.Since(s.slowAt) > shedFor:
		s.worst = 0
	}
}

// timerDelay takes loadReportEvery. The delay is the wait for a processor: in Go's queue, the kernel's or a hypervisor's.
func (s *shedder) timerDelay(ctx context.Context) time.Duration {
	began, samples := time.Now(), time.Duration(1)
	for await.Sleep(ctx, sampleEvery) && time.Since(began) < loadReportEvery {
		samples++
	}
	return max(0, time.Since(began)/samples-sampleEvery) + time.Duration(s.handicap.Load())
}

// typicalMate returns the medians of the mates' reports, and whether those are of half the group.
func (s *shedder) typicalMate(plan *groupPlan) (_ load, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var delays, leads, lags []time.Duration
	for node, l := range s.loads {
		if node != plan.self && plan.mate(node) {
			delays, leads, lags = append(delays, l.delay), append(leads, l.ahead), append(lags, l.lag)
		}
	}
	return load{delay: median(delays), ahead: median(leads), lag: median(lags)}, 2*len(delays) >= len(plan.groups[0])
}

// restCanCarry reports whether the other forwarders' links have room for this node's share too, if they are like its own.
func (s *shedder) restCanCarry(plan *groupPlan, logRate float64) bool {
	shed := s.shedding()
	rest := 0
	for _, node := range plan.forwardersOf(plan.groups[0]) {
		if node != plan.self && !slices.Contains(shed, node) {
			rest++
		}
	}
	copies := len(plan.groups[0]) - 1 + len(plan.below)
	return logRate*float64(copies) < s.config.Link.Out.Rate()*float64(rest)
}

// report tells the mates of this node's load, and the groups below only that it sheds.
func (s *shedder) report(plan *groupPlan, own load) {
	s.mu.Lock()
	s.loads[plan.self] = own
	s.mu.Unlock()
	to := plan.groups[0]
	if own.sheds {
		to = slices.Concat(to, slices.Concat(plan.below...))
	}
	frame := encodeBodyFrame(&loadReport{uint64(own.delay.Microseconds()), s.reached(), own.sheds}) //nolint:gosec // not negative
	for _, node := range to {
		if node != plan.self {
			s.config.Send(node, peer.Asks, frame)
		}
	}
}

// reached returns the time of the first block whose bodies are still wanted, or else of the last block.
func (s *shedder) reached() uint64 {
	first := s.blockTime.Load()
	s.scheduler.mu.Lock()
	defer s.scheduler.mu.Unlock()
	for _, w := range s.scheduler.wants {
		if w.class == live {
			first = min(first, w.blockTime)
		}
	}
	return first
}

func (s *shedder) onReport(from ledger.Key, m *loadReport) {
	plan := s.currentPlan(s.config.View())
	if !plan.replica() || !slices.Contains(plan.pools[0], from) {
		return
	}
	l := load{
		at: time.Now(), delay: time.Duration(m.Delay) * time.Microsecond, sheds: m.Sheds, //nolint:gosec // a wild figure does not move a median
		ahead: between(s.reached(), m.Reached), lag: between(m.Reached, s.blockTime.Load()),
	}
	s.mu.Lock()
	s.loads[from] = l
	s.mu.Unlock()
	s.review(plan)
}

// between returns the time from one block's time to another's.
func between(from, to uint64) time.Duration {
	return time.Duration(to-from) * time.Millisecond //nolint:gosec // it may be negative
}

// review forgets old reports, and works out who sheds. Nodes that have the same reports agree.
func (s *shedder) review(plan *groupPlan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.loads, func(_ ledger.Key, l load) bool { return time.Since(l.at) > wordLife })
	var shed []ledger.Key
	for _, c := range plan.groups {
		forwarders := plan.forwardersOf(c)
		asking := slices.DeleteFunc(slices.Clone(forwarders), func(node ledger.Key) bool { return !s.loads[node].sheds })
		slices.SortStableFunc(asking, func(a, b ledger.Key) int { return cmp.Compare(s.loads[b].delay, s.loads[a].delay) })
		shed = append(shed, asking[:min(len(asking), len(forwarders)/shedOneIn)]...)
	}
	before := *s.shed.Swap(&shed)
	s.config.Health.pressed.Store(s.loads[plan.self].sheds)
	switch sheds := slices.Contains(shed, plan.self); {
	case slices.Contains(before, plan.self) == sheds:
	case sheds:
		s.config.Logger.Info("not passing the log on: this node is much slower than the other replicas, or writes much more", "writes_much", s.loads[plan.self].delay == heavyNeed)
	default:
		s.config.Logger.Info("passing the log on again")
	}
}

// reroute moves the wants that a change in who sheds has given another forwarder. Two mates could otherwise wait for each other.
func (f *scheduler) reroute() {
	shed := f.shedder.shedding()
	if slices.Equal(shed, f.shed) {
		return
	}
	f.shed = shed
	for _, w := range f.wants {
		if w.class != live || w.line == nil || !f.plan.mate(w.line.source.node) && !slices.Contains(shed, w.line.source.node) {
			continue
		}
		if s, _ := f.choose(w); s != w.line.source {
			f.place(w)
		}
	}
}
