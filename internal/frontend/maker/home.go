package maker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	relistEvery = 50 * time.Millisecond
	// The pause after a ping grows by pingStep each time.
	pingStep = time.Second
	// Round trips that differ by less than nearEnough count as equal, so that makers spread over a site.
	nearEnough = 4 * time.Millisecond

	// A home is dialled again after a backoff.
	minBackoff = 25 * time.Millisecond
	maxBackoff = time.Second
	// A home that fails a pack or a trace is shunned, for twice as long each time: it counts as at least shunLoad
	// times full. It is not ruled out, or a stall that left most homes blamed would crowd the rest.
	minShun  = 500 * time.Millisecond
	maxShun  = 8 * time.Second
	shunLoad = 3
	// openTimeout ends an attempt to connect.
	openTimeout = 10 * time.Second
)

var (
	errVoid     = errors.New("a pack that it was given is void")
	errUnlisted = errors.New("it is no longer an acceptor")
)

// A home is an acceptor, as one maker sees it. Its fields are guarded by the maker's lock.
type home struct {
	Contact
	order   uint64 // breaks ties, differently in each maker
	end     context.CancelFunc
	session *session // nil unless it has answered on its present connection

	shunFor      time.Duration
	shunnedUntil time.Time
	owes         uint64 // a height that the log had passed when the home had not; it is shunned until it gets there
}

// A session is one pack stream.
type session struct {
	ctx    context.Context
	end    context.CancelCauseFunc
	conn   Conn
	outbox []*api.PackStreamRequest
	work   chan struct{} // the outbox has something

	said      *api.PackStreamResponse // its hints, from its latest response
	saidAt    time.Time
	sent      uint64 // bytes, counted as the home's Received is
	ping      uint64
	pingedAt  time.Time
	roundTrip time.Duration // the least so far
}

// setHomes connects to the listed homes. Another is kept until its packs are answered.
func (m *Maker) setHomes(ctx context.Context, contacts []Contact) {
	m.lock()
	defer m.unlock()
	m.homes = slices.DeleteFunc(m.homes, func(h *home) bool {
		if slices.Contains(contacts, h.Contact) || m.carries(h) && h.session.said.GetCapacity() == 0 {
			return false
		}
		h.end()
		m.disconnect(h, errUnlisted)
		return true
	})
	for _, contact := range contacts {
		if !slices.ContainsFunc(m.homes, func(h *home) bool { return h.Contact == contact }) {
			ctx, end := context.WithCancel(ctx)
			h := &home{Contact: contact, order: rand.Uint64(), end: end} //nolint:gosec // no secret
			m.homes = append(m.homes, h)
			m.tasks.Go(func() { m.stayConnected(ctx, h) })
		}
	}
}

func (m *Maker) carries(h *home) bool {
	return slices.ContainsFunc(m.flights, func(f *flight) bool { return f.home == h })
}

func (m *Maker) stayConnected(ctx context.Context, h *home) {
	for backoff := time.Duration(0); sleep(ctx, backoff); {
		s := &session{work: make(chan struct{}, 1), roundTrip: math.MaxInt64}
		s.ctx, s.end = context.WithCancelCause(ctx)
		s.conn = m.config.Dial(s.ctx, h.Contact)
		began := time.Now()
		s.end(m.receive(h, s))
		if backoff = min(max(2*backoff, minBackoff), maxBackoff); time.Since(began) > maxBackoff {
			backoff = minBackoff
		}
		m.lock()
		if ctx.Err() == nil {
			m.disconnect(h, context.Cause(s.ctx))
		}
		m.unlock()
	}
}

// disconnect ends a home's stream, with whatever is still queued for it. Its packs go to other homes.
// A home that has no packs is not blamed: a newcomer may well be dialled before it is ready.
func (m *Maker) disconnect(h *home, why error) {
	if m.trouble = fmt.Errorf("%s: %w", h.Address, why); m.carries(h) {
		m.blame(h, why)
	}
	if h.session != nil {
		h.session.end(why)
		h.session = nil
	}
	for _, f := range m.flights {
		if f.home == h {
			f.home = nil
		}
	}
}

func (m *Maker) blame(h *home, err error) {
	if m.now.Sub(h.shunnedUntil) > h.shunFor {
		h.shunFor = 0
	}
	if m.now.After(h.shunnedUntil) {
		h.shunFor = min(max(2*h.shunFor, minShun), maxShun)
	}
	h.shunnedUntil = m.now.Add(h.shunFor)
	m.trouble = fmt.Errorf("%s: %w", h.Address, err)
}

// receive runs one session, and returns why it ended.
func (m *Maker) receive(h *home, s *session) error {
	opening := time.AfterFunc(openTimeout, func() { s.end(errSilent) })
	defer opening.Stop()
	stream, err := s.conn.Open(s.ctx)
	if err != nil {
		return err
	}
	m.tasks.Go(func() { m.send(s, stream) })
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		opening.Stop()
		if err := m.onResponse(h, s, response); err != nil {
			return err
		}
	}
}

func (m *Maker) send(s *session, stream PackStream) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.work:
		}
		m.mu.Lock()
		requests := s.outbox
		s.outbox = nil
		m.mu.Unlock()
		for _, request := range requests {
			if stream.Send(request) != nil {
				return // receive learns why
			}
		}
	}
}

func (s *session) post(request *api.PackStreamRequest) {
	s.outbox = append(s.outbox, request)
	poke(s.work)
}

// onResponse checks a response outside the lock, and then acts on it.
func (m *Maker) onResponse(h *home, s *session, response *api.PackStreamResponse) error {
	check := func(ctx context.Context, commit *ledger.Commit) error { return m.check(ctx, s.conn, commit) }
	listings, err := readListed(s.ctx, response.GetListed(), check)
	if err == nil && m.needsHead(response) {
		_, err = readCommit(s.ctx, response.GetHead(), check)
	}
	if err != nil {
		return err
	}
	m.lock()
	defer m.unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	if m.head == nil { // the log has no block yet, or this home is wrong and will say that the packs are void
		m.head = new(ledger.Header)
	}
	if response.GetPing() == s.ping && s.said.GetPing() != s.ping {
		s.roundTrip = min(s.roundTrip, m.now.Sub(s.pingedAt))
	}
	select {
	case <-m.connected:
	default:
		close(m.connected)
	}
	h.session, s.said, s.saidAt = s, response, m.now
	for _, listed := range listings {
		m.onListed(listed)
	}
	for _, number := range response.GetVoid() {
		m.onVoid(h, number)
	}
	m.silence.onProbe(response, m.now)
	return nil
}

// needsHead spares the checks of heads that would hardly move a pack's last height.
func (m *Maker) needsHead(response *api.PackStreamResponse) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(response.GetHead()) > 0 &&
		(m.head == nil || m.head.Height == 0 || len(response.GetVoid()) > 0 || response.GetHeight() > uint64(m.head.Height+packLife/8))
}

// check verifies a commit, and makes its last block the head if that is later.
func (m *Maker) check(ctx context.Context, conn Conn, commit *ledger.Commit) error {
	if err := conn.Check(ctx, commit); err != nil {
		return err
	}
	last := &commit.Proposals[len(commit.Proposals)-1].Header
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.head == nil || cmp.Or(cmp.Compare(last.Round.Generation.Era(), m.head.Round.Generation.Era()), cmp.Compare(last.Height, m.head.Height)) > 0 {
		m.head = last
	}
	return nil
}

func (m *Maker) pingHomes() {
	for _, h := range m.homes {
		if s := h.session; s != nil && !h.Local && s.said.GetPing() == s.ping && m.now.Sub(s.pingedAt) > time.Duration(s.ping)*pingStep {
			s.ping, s.pingedAt = s.ping+1, m.now
			s.post(&api.PackStreamRequest{Ping: s.ping})
		}
	}
}

// dispatch gives a home to each pack that has none, and starts traces.
func (m *Maker) dispatch() {
	for _, f := range m.flights {
		if f.home != nil {
			continue
		}
		if f.home = m.choose(); f.home == nil {
			return
		}
		if !f.sentAt.IsZero() {
			m.meter.resent.Add(1)
		}
		f.sentAt = m.now
		f.home.session.sent += uint64(len(f.Summary) + len(f.Body))
		f.home.session.post(&api.PackStreamRequest{Header: ledger.Marshal(&f.PackHeader), Summary: f.Summary, Body: f.Body})
	}
	m.startTraces()
}

// choose returns the nearest home that has capacity to spare, or else the least loaded. It is nil if none is connected.
// So a maker keeps to one home, which no other's failure can hold up, until that home is full.
func (m *Maker) choose() (best *home) {
	for _, h := range m.homes {
		if h.session != nil && (best == nil || m.compare(h, best) < 0) {
			best = h
		}
	}
	return best
}

func (m *Maker) compare(a, b *home) int {
	return cmp.Or(
		cmp.Compare(a.tier(), b.tier()),
		cmp.Compare(max(1, a.load(m.now)), max(1, b.load(m.now))),
		cmp.Compare(a.distance(), b.distance()),
		cmp.Compare(a.order, b.order))
}

// tier is 0 unless the home says that it should be used only for want of others.
func (h *home) tier() int {
	if h.session.said.GetCapacity() == 0 {
		return 1
	}
	return 0
}

func (h *home) distance() time.Duration {
	if h.Local {
		return -1
	}
	return h.session.roundTrip / nearEnough
}

// load is the home's intake as a share of its capacity. What the home has yet to receive counts too,
// so that a burst is spread. An old report fades as the intake would if nobody sent more.
func (h *home) load(now time.Time) float64 {
	s := h.session
	intake := float64(s.said.GetIntake()) * math.Exp(-float64(now.Sub(s.saidAt))/float64(api.IntakeWindow))
	unreceived := float64(s.sent-min(s.sent, s.said.GetReceived())) / api.IntakeWindow.Seconds()
	load := (intake + unreceived) / float64(max(s.said.GetCapacity(), 1))
	if now.Before(h.shunnedUntil) || s.said.GetHeight() < h.owes {
		return (load + 1) * shunLoad
	}
	return load
}
