package route

import "time"

// When no pack is listed, the fault may be the whole log's, and then more copies would only lengthen the queues.
// So the packer first sends a probe, which an acceptor answers once it has had a new block committed.
// Only if the log goes on, and still lists none of the packs, are they sent more widely.

const (
	// StallAfter is how long with no pack listed brings a probe, and how long the packs then have after its first answer.
	// It is over twice an append's usual wait across a country.
	StallAfter = 150 * time.Millisecond
	// retryAfter is the pause between one remedy and the next probe.
	retryAfter = time.Second
	// A probe and a remedy each cost the acceptors more than the pack did. So on a crowded log, both wait this many gaps longer.
	gapsPerStall = 4
)

// A stall is the wait for the next pack to be listed.
type stall struct {
	dueAt    time.Duration // of the next step, unless a probe is out
	probing  bool          // the latest probe belongs to this wait
	answered bool          // and an acceptor has answered it
	remedies int           // in this wait

	probe    uint64 // counts the probes
	required uint64 // an acceptor that has not answered this one is adrift

	grace time.Duration // is added to each dueAt
}

// SetCrowding takes the gap between packs that the acceptors ask for.
func (r *Router) SetCrowding(gap time.Duration) { r.stall.grace = gapsPerStall * gap }

func (s *stall) restart(now time.Duration) {
	*s = stall{dueAt: now + StallAfter, probe: s.probe, required: s.required, grace: s.grace}
}

func (s *stall) notePassed(probe uint64, now time.Duration) {
	if s.probing && !s.answered && probe == s.probe {
		s.answered = true
		s.dueAt = now + StallAfter
	}
}

// Tick takes the next step against a stall, if one is due. Call it a few times in each StallAfter.
func (r *Router) Tick() {
	switch s := &r.stall; {
	case len(r.flights) == 0 || r.now < s.dueAt+s.grace:
	case r.uplink.full(r.now): // the packs have not left yet, and more copies would only queue behind them
	case !s.probing:
		s.probe++
		s.probing = true
		for _, l := range r.links {
			l.post(Request{Probe: s.probe})
		}
	case s.answered:
		s.required = s.probe
		r.remedy()
		s.probing = false
		s.answered = false
		s.remedies++
		s.dueAt = r.now + retryAfter
	}
}

// remedy first sends each pack to the holders that lack it, and has every holder sponsor it.
// If that fails, or the uplink had room for only one copy, one holder after another is asked to forward all the packs.
// A probe travels behind the packs, so each holder has taken all that it was sent before.
func (r *Router) remedy() {
	r.sortLinks()
	if len(r.links) == 0 {
		return
	}
	forward := r.stall.remedies > 0 || len(r.holders) < r.copies
	forwarder := r.nextForwarder()
	for _, f := range r.flights {
		f.inline = false
		f.stalled = true
		if forward || f.oneCopy {
			r.ask(f, forwarder, holding|forwarding|sponsoring, nil)
		}
		r.place(f)
	}
}
