package maker

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
)

// A late pack does not show who is at fault: its home, or the cluster as a whole. So the maker asks every home to
// have a barrier committed. While none can, nothing is sent again. Once one has, the homes that do not reach
// that barrier's height soon after are dead, paused or cut off, and their packs go to other homes.
// A home that keeps up and still does not get the pack listed may only be busy, like all the others. It loses its
// packs at once only as far as a ration allows, and otherwise after much longer.

const (
	// The timeout is how long the oldest pack waits before a probe, and how long the homes then have to keep up.
	// It doubles with each resend, is at least twice what the last answer took, and shrinks only while there is progress.
	minTimeout = 50 * time.Millisecond
	maxTimeout = 8 * time.Second
	// A home that keeps up has patienceTimes the timeout, and at least minPatience.
	patienceTimes = 4
	minPatience   = time.Second
	// The ration grows by one byte for each rationShare that are listed.
	rationShare    = 10
	maxRationBytes = 4 << 20
)

var (
	errSilent  = errors.New("it did not answer, or fell behind the log")
	errIgnored = errors.New("it follows the log, but did not get a pack listed")
)

// A silence is the wait for the oldest pack.
type silence struct {
	timeout    time.Duration
	progressAt time.Time
	rationUsed int // bytes

	probe    uint64    // counts the probes
	probedAt time.Time // zero unless the latest probe is for the present wait
	passedAt time.Time // when a home first answered it, or zero
	height   uint64    // of that home's log then
	stirred  time.Time // passedAt of the first probe of the present wait
}

// progress notes that the oldest pack has been answered.
func (s *silence) progress(now time.Time, took time.Duration) {
	s.timeout = min(max(minTimeout, s.timeout-s.timeout/16, 2*took), maxTimeout)
	s.restart(now)
}

func (s *silence) restart(now time.Time) {
	s.progressAt, s.probedAt, s.passedAt, s.stirred = now, time.Time{}, time.Time{}, time.Time{}
}

func (s *silence) onProbe(response *api.PackStreamResponse, now time.Time) {
	if response.GetProbe() == s.probe && !s.probedAt.IsZero() && s.passedAt.IsZero() {
		s.passedAt, s.height = now, response.GetHeight()
		if s.stirred.IsZero() {
			s.stirred = now
		}
	}
}

func (m *Maker) watchSilence() {
	s := &m.silence
	if len(m.flights) == 0 || m.flights[0].home == nil {
		s.restart(m.now)
		return
	}
	switch oldest := m.flights[0]; {
	case min(m.now.Sub(oldest.sentAt), m.now.Sub(s.progressAt)) < s.timeout:
	case s.passedAt.IsZero():
		if m.now.Sub(s.probedAt) > max(s.timeout, minPatience) { // a home may have connected since
			m.probeHomes()
		}
	case m.now.Sub(s.passedAt) > s.timeout:
		m.judgeHomes(oldest.home)
	}
}

func (m *Maker) probeHomes() {
	s := &m.silence
	s.probe, s.probedAt, s.passedAt = s.probe+1, m.now, time.Time{}
	for _, h := range m.homes {
		if h.session != nil {
			h.session.post(&api.PackStreamRequest{Probe: s.probe})
		}
	}
}

// takeRation reports whether a home's packs may be sent again, and there is another home that is fit for them.
func (m *Maker) takeRation(from *home) bool {
	used := m.silence.rationUsed
	for _, f := range m.flights {
		if f.home == from {
			used += f.cost
		}
	}
	fit := func(h *home) bool {
		return h != from && h.session != nil && h.session.said.GetProbe() == m.silence.probe && h.tier() == 0 && h.load(m.now) < 1
	}
	if used > maxRationBytes || !slices.ContainsFunc(m.homes, fit) {
		return false
	}
	m.silence.rationUsed = used
	return true
}

// judgeHomes runs when the log has gone on, and the oldest pack, which is at suspect, is still not answered.
func (m *Maker) judgeHomes(suspect *home) {
	s, resent := &m.silence, false
	for _, h := range m.homes {
		switch {
		case h.session == nil:
		case h.session.said.GetProbe() != s.probe && h.session.said.GetHeight() < s.height:
			// The height is a hint, so no home is held to one that is not proved.
			if h.owes = min(s.height, uint64(m.head.Height)+1); m.carries(h) {
				m.disconnect(h, errSilent)
				resent = true
			}
		case h == suspect && (m.now.Sub(s.stirred) > max(minPatience, patienceTimes*s.timeout) || m.takeRation(h)):
			m.disconnect(h, errIgnored)
			resent = true
		}
	}
	if resent {
		s.timeout = min(2*s.timeout, maxTimeout)
		s.restart(m.now)
	} else {
		m.probeHomes()
	}
}
