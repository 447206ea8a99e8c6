package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/ledger"
)

// This file stands in for packages packstream and holder.

const (
	// silentAfter is how long a writer takes to give up a stream that has broken without a word.
	silentAfter = 3 * time.Second
	// tcpResendAfter is what a lost packet costs a stream.
	tcpResendAfter = 200 * time.Millisecond
)

// A direction is one of the two of a stream.
type direction int

const (
	up direction = iota // from the writer
	down
)

// A cut is what is wrong with the link between a writer and a machine.
type cut struct {
	loses   [2]bool // in each direction
	refuses bool    // the writer learns of a loss at once
}

// A stream delivers in order, as TCP does. Once a direction has lost something, it loses all that follows.
type stream struct {
	wr      *writer
	m       *Machine
	gateway *gateway // of the process that it leads to
	link    *route.Link
	closed  bool
	broken  [2]bool
	dueAt   [2]time.Duration // of the last thing sent

	// These are the machine's.
	standing      route.Standing // as last sent
	probe, probed uint64
	barrier       uint64 // the gateway's first since the probe came
}

// A gateway is one process's end of the streams.
type gateway struct {
	waiting  map[ledger.Hash][]*stream // that are to be told of a pack
	listed   map[ledger.Hash]bool
	probing  []*stream
	barriers uint64
}

func newGateway() *gateway {
	return &gateway{waiting: map[ledger.Hash][]*stream{}, listed: map[ledger.Hash]bool{}}
}

// open makes a stream, if the machine can answer.
func (wr *writer) open(m *Machine) {
	if m.core == nil || m.booting || wr.w.now < m.resumeAt || wr.cuts[m].loses != [2]bool{} {
		return
	}
	s := &stream{wr: wr, m: m, gateway: m.gateway, standing: m.standing()}
	wr.streams = append(wr.streams, s)
	s.link = wr.route().Connect(s.standing, wr.w.rng.Uint64(), func() { wr.w.after(0, s.sendRequests) })
}

func (s *stream) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.wr.streams = slices.DeleteFunc(s.wr.streams, func(other *stream) bool { return other == s })
	s.wr.route().Disconnect(s.link)
}

// alive reports whether the stream's process is still running.
func (s *stream) alive() bool { return s.m.core != nil && s.m.gateway == s.gateway }

// watch stands in for heartbeats: the writer comes to know of a stream that has broken, and of a new standing.
func (s *stream) watch() {
	switch {
	case !s.alive():
		s.lose(down, s.m.refuses)
	case s.wr.cuts[s.m].loses[down]:
		s.lose(down, s.wr.cuts[s.m].refuses)
	case s.wr.w.now >= s.m.resumeAt && s.m.standing() != s.standing:
		s.answer(func() {})
	}
}

func (s *stream) lose(d direction, refused bool) {
	if s.broken[d] {
		return
	}
	s.broken[d] = true
	w := s.wr.w
	if refused {
		w.after(w.lag(w.weather.delay), s.close)
	} else {
		w.after(silentAfter, s.close)
	}
}

func (s *stream) carry(d direction, deliver func()) {
	w := s.wr.w
	lag := w.lag(w.weather.delay)
	switch c := s.wr.cuts[s.m]; {
	case c.loses[d]:
		s.lose(d, c.refuses)
	case w.chance(w.weather.loss / 10):
		s.lose(d, true)
	case w.chance(w.weather.loss / 2):
		lag += tcpResendAfter
	}
	if !s.broken[d] {
		s.dueAt[d] = max(s.dueAt[d], w.now+lag)
		w.after(s.dueAt[d]-w.now, deliver)
	}
}

func (s *stream) sendRequests() {
	w := s.wr.w
	for !s.closed {
		request, ok := s.link.Next()
		if !ok {
			return
		}
		if request.Body {
			w.Counts[bytesSent] += len(request.Pack.Body)
		}
		if request.Pack == nil {
			w.Counts[probesSent]++
			w.trace("%s > %s probe %d", s.wr.id, s.m.Name, request.Probe)
		} else {
			w.trace("%s > %s pack %d body=%t offer=%t forward=%t", s.wr.id, s.m.Name, request.Pack.Number, request.Body, request.Offer, request.Forward)
		}
		s.carry(up, func() {
			if s.alive() {
				s.m.act(func() { s.take(request) })
			}
		})
	}
}

// answer sends the machine's standing and the last probe that it has passed, with some news.
func (s *stream) answer(news func()) {
	if s.closed {
		return
	}
	standing := s.m.standing()
	probed := s.probed
	s.standing = standing
	s.carry(down, func() {
		if !s.closed {
			news()
			s.wr.route().Hear(s.link, standing, probed)
		}
	})
}

// take is the machine's turn with a request.
func (s *stream) take(request route.Request) {
	g := s.gateway
	if request.Pack == nil {
		s.takeProbe(request.Probe)
		return
	}
	p := *request.Pack
	id := p.ID()
	if !request.Body {
		p.Body = nil
	}
	if request.Offer && g.listed[id] {
		s.answer(func() { s.wr.onListed(id, nil) })
		return
	}
	if request.Offer && !slices.Contains(g.waiting[id], s) {
		g.waiting[id] = append(g.waiting[id], s)
	}
	s.m.core.Submit(&p, mempool.Task{Offer: request.Offer, Forward: request.Forward, Except: request.Except})
}

func (s *stream) takeProbe(probe uint64) {
	g := s.gateway
	s.probe = probe
	s.barrier = g.barriers + 1
	if !slices.Contains(g.probing, s) {
		g.probing = append(g.probing, s)
	}
	s.askBarrier(probe)
}

// askBarrier asks until the probe is passed, or there is a later one.
func (s *stream) askBarrier(probe uint64) {
	m, g := s.m, s.gateway
	if s.closed || s.probe != probe || s.probed == probe {
		return
	}
	g.barriers++
	barrier := state.Barrier{Gateway: m.Status().Seat}
	binary.BigEndian.PutUint64(barrier.Root[:], g.barriers)
	m.toLeader(&paxos.Barrier{Barrier: barrier})
	m.later(route.StallAfter, func() { m.act(func() { s.askBarrier(probe) }) })
}

func (m *Machine) toLeader(message paxos.Message) {
	m.w.send(m, paxos.Envelope{To: []ledger.Key{m.core.Leader().Node}, Message: message})
}

// answerStreams tells writers what a turn has made of their packs and probes.
func (m *Machine) answerStreams(effects *paxos.Effects) {
	g := m.gateway
	if m.hide != nil {
		return
	}
	for _, commit := range effects.Commits {
		for _, b := range commit.Blocks {
			for i := range b.Packs {
				id := b.Packs[i].ID()
				g.listed[id] = true
				g.settle(id, func(wr *writer) { wr.onListed(id, effects.Heard[id]) })
			}
			m.passProbes(b.Barriers)
		}
	}
	for _, id := range effects.Late {
		for _, s := range g.waiting[id] {
			s.answer(func() {
				if f := s.wr.flightOf(id); f != nil {
					s.wr.route().Late(f.Number, effects.Heard[id])
				}
			})
		}
	}
	for _, id := range effects.Expired {
		g.settle(id, func(wr *writer) { wr.onExpired(id, m) })
	}
}

func (g *gateway) settle(id ledger.Hash, tell func(*writer)) {
	for _, s := range g.waiting[id] {
		s.answer(func() { tell(s.wr) })
	}
	delete(g.waiting, id)
}

func (m *Machine) passProbes(barriers []state.Barrier) {
	g := m.gateway
	for _, barrier := range barriers {
		if len(g.probing) == 0 || barrier.Gateway != m.Status().Seat {
			continue
		}
		number := binary.BigEndian.Uint64(barrier.Root[:])
		for _, s := range g.probing {
			if s.barrier <= number {
				s.probed = s.probe
				s.answer(func() {})
			}
		}
		g.probing = slices.DeleteFunc(g.probing, func(s *stream) bool { return s.probed == s.probe })
	}
}

// standing is what package node has a gateway say. Where no pack may ride in a block, the log is never quiet.
func (m *Machine) standing() route.Standing {
	status := m.Status()
	standing := route.Standing{Key: m.Key(), Leads: status.Leads(), Quiet: status.Quiet && m.w.InlineBytes >= oneEntryBytes}
	if status.Charter.Acceptors.Has(status.Seat) {
		self := status.Membership.Member(m.Key())
		standing.Group = len(status.Charter.Acceptors)
		standing.Leaving = self != nil && !self.Acceptor && status.Membership.Generation > status.Charter.Round.Generation
	}
	return standing
}
