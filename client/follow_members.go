package client

import (
	"context"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
)

const (
	// refreshEvery is how old a busy client lets its knowledge of the cluster grow: the members, a replacement's progress, and the head that dates new writers.
	refreshEvery = time.Second
	refreshPause = 20 * time.Millisecond // between refreshes, however fast rounds change
	// slowestBusySurvey bounds the pause between a busy client's surveys, while they are of no use.
	slowestBusySurvey = 4 * time.Second
	// standingEvery is how often a quiet client asks an acceptor, at least, before its spread. That shows a fork which the hospital's node hides,
	// and sets the clock by which endorsements are judged.
	standingEvery = 2 * time.Minute
)

// A memberFollower keeps the directory up to date. Only run uses its fields.
type memberFollower struct {
	*discovery
	evidence *evidenceKeeper

	askedAt  time.Time
	visitAt  time.Time                   // when a quiet client is next to ask an acceptor
	visits   pace.Backoff[time.Duration] // the pause after a visit that was of no use
	failing  bool                        // the last answer did not come, or was not up to date
	troubled bool                        // a call has asked for news since then
	retry    pace.Backoff[time.Duration] // a quiet client's pause, while it is troubled or in doubt
	surveyAt time.Time                   // the earliest for the next
	surveys  pace.Backoff[time.Duration]
	renewAt  time.Time // the earliest for the next renewEndorsement

	challengeAt time.Time // likewise for challenge
}

func newMemberFollower(d *discovery, evidence *evidenceKeeper) *memberFollower {
	return &memberFollower{
		discovery: d, evidence: evidence, askedAt: time.Now(),
		visitAt: time.Now().Add(d.tempo.spread(standingEvery)), visits: pace.NewBackoff(refreshEvery, slowestRoutine),
		retry: pace.NewBackoff(refreshEvery, slowestRoutine), surveys: pace.NewBackoff(refreshEvery, slowestRoutine),
	}
}

// run follows the members until the client is closed.
func (f *memberFollower) run() {
	for turn := 1; await.Sleep(f.ctx, refreshPause) && f.awaitTurn(); turn++ {
		f.askedAt = time.Now()
		if doubted := f.doubted(); len(doubted) > 0 {
			f.running.Go(func() { f.refresh(doubted[turn%len(doubted)]) })
		}
		if f.tempo.busy() {
			f.failing = !f.refresh(f.nodes.inTurn(turn, f.ownNodeInDoubt()))
			f.visitAt = f.askedAt.Add(f.tempo.spread(standingEvery))
			f.renewEndorsement()
		} else {
			f.refreshQuietly(turn)
		}
		if f.failing {
			f.surveyIfDue()
		} else {
			f.surveys.Reset()
			f.surveyAt = time.Time{}
		}
		if f.troubled || f.unsettled() {
			f.retry.Grow()
		} else {
			f.retry.Reset()
		}
		f.troubled = false
		f.nodes.save()
	}
}

// awaitTurn returns when it is time to ask, or false if the client is closed. A new round prompts it, since that is how the members change.
func (f *memberFollower) awaitTurn() bool {
	for {
		select {
		case <-f.ctx.Done():
			return false
		case <-time.After(f.pause() - time.Since(f.askedAt)):
			return true
		case <-f.tempo.quickened:
		case <-f.nodes.trouble:
			f.troubled = true
		case <-f.nodes.lapsed:
			f.renewEndorsement()
		case n := <-f.nodes.undated:
			if now := time.Now(); !now.Before(f.challengeAt) {
				f.challengeAt = now.Add(refreshEvery)
				f.running.Go(func() { f.challenge(n) })
			}
		case <-f.verifier.newRound:
			f.changed.Raise()
			if f.tempo.busy() || !f.hasNews() {
				return true
			}
		case <-f.accusation:
			for _, n := range f.nodes.best(func(n *node) bool { return n.view.Load().GetVoting() }) {
				f.running.Go(func() { f.refresh(n) }) // for a second opinion
			}
			return true
		}
	}
}

func (f *memberFollower) pause() time.Duration {
	routine := min(f.tempo.routine(f.askedAt), f.visitAt.Sub(f.askedAt))
	if f.troubled || f.unsettled() {
		return min(routine, f.tempo.spread(f.retry.Wait()))
	}
	return routine
}

// unsettled reports whether the client has yet to learn if some node of its hospital is one to use.
func (f *memberFollower) unsettled() bool {
	return f.ownNodeInDoubt() || len(f.nodes.best(f.unheard)) > 0
}

// doubted lists the nodes that would rank higher if they answered.
func (f *memberFollower) doubted() []*node {
	return f.nodes.best(func(n *node) bool { return (f.unheard(n) || n.overtaken.Load()) && !n.failedLately() })
}

// refreshQuietly asks the nearest node, unless the stream has news. On some turns it asks an acceptor, for its head as well, and then hangs up.
func (f *memberFollower) refreshQuietly(turn int) {
	if !f.ownNodeInDoubt() && time.Now().Before(f.visitAt) {
		if f.hasNews() && !f.troubled {
			f.failing = false
			return
		} else if turn%acceptorTurns != 0 {
			f.failing = !f.refresh(f.nodes.nearest())
			return
		}
	}
	n := f.nodes.inTurn(turn, true)
	f.failing = !f.refresh(n)
	f.planVisit(!f.failing && f.speaksForOthers(n))
	if !f.failing {
		f.evidence.compareAt(n)
		n.link().transport.CloseIdleConnections()
	}
}

// renewEndorsement asks an acceptor about the node in use, if that node's word has lapsed or soon will.
// The acceptor is drawn at random, so that one accomplice cannot keep a revoked node's word alive.
func (f *memberFollower) renewEndorsement() {
	if time.Now().Before(f.renewAt) {
		return
	}
	f.renewAt = time.Now().Add(refreshEvery + f.tempo.patience())
	if n := f.nodes.endorserToAsk(); n != nil {
		f.running.Go(func() { f.refresh(n) })
	}
	if !f.tempo.busy() && !f.hasNews() { // it may be the only node in reach
		f.running.Go(func() { f.refresh(f.nodes.nearest()) })
	}
}

// speaksForOthers reports whether a node would say that the client's own is revoked, or is all that the client may ask.
func (f *memberFollower) speaksForOthers(n *node) bool {
	return n.info.Enrolment.Hospital != f.credentials.Hospital || f.options.Node != "" || f.nodes.enoughHospitals() == 1
}

// planVisit sets the time of the next visit to an acceptor. One that was due, and of no use, is soon made again.
func (f *memberFollower) planVisit(useful bool) {
	if useful {
		f.visits.Reset()
		f.visitAt = f.askedAt.Add(f.tempo.spread(standingEvery))
	} else if !time.Now().Before(f.visitAt) {
		f.visitAt = time.Now().Add(f.tempo.spread(f.visits.Next()))
	}
}

// surveyIfDue looks for the members at every address. In an outage no survey is of use, so the pause between them grows.
// A quiet client first gives other nodes a turn, unless a call waits.
func (f *memberFollower) surveyIfDue() {
	if f.surveyAt.IsZero() && !f.troubled && f.tempo.patience() > 0 {
		f.surveyAt = time.Now().Add(slowPatiences * f.tempo.patience())
	}
	if f.options.Node != "" || time.Now().Before(f.surveyAt) {
		return
	}
	_ = f.survey(f.ctx, surveyTimeout) // calls report the cluster's absence; here it is only waited out
	pause := f.tempo.spread(f.surveys.Next())
	if f.tempo.busy() || f.troubled {
		pause = min(pause, max(slowestBusySurvey, slowPatiences*f.tempo.patience()))
	}
	f.surveyAt = time.Now().Add(pause)
}

// ownNodeInDoubt reports whether a node of the client's hospital answers, and is not yet known to be a member.
func (c *core) ownNodeInDoubt() bool {
	return len(c.nodes.best(func(n *node) bool {
		return n.info.Enrolment.Hospital == c.credentials.Hospital && n.heard.Load() && !c.hasWord(n)
	})) > 0
}

// refresh asks one node, if it is not nil, and reports whether the answer was up to date.
func (c *discovery) refresh(n *node) bool {
	if n == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, refreshEvery+charterTimeout+c.tempo.patience())
	defer cancel()
	current, err := c.askMembers(ctx, n.link())
	if err != nil && c.ctx.Err() == nil {
		n.heard.Store(false)
		_ = c.nodes.blame(n, err)
	} else if current {
		n.overtaken.Store(false)
	}
	return current
}
