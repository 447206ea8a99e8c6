package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/health"
)

// gather asks until the answers settle the matter, or no better ones can be expected. It fails unless there is one.
// A slow quorum must not pass for a lost one, so it does not give up on the others until most acceptors have answered.
func (rs *reports) gather(ctx context.Context) error {
	c := rs.client
	began := time.Now()
	asking, cancel := context.WithTimeout(ctx, maxAttemptTimeout)
	defer cancel()
	giveUp := time.NewTimer(attemptTimeout) // unless some node shows a sign of life
	defer giveUp.Stop()
	answers := make(chan *report)
	asked := map[string]string{} // names, by address
	rs.unreached = map[string]bool{}
	waiting := 0
	var proving atomic.Int32 // nodes that have said that the log has forked, and whose reports have yet to come
	ask := func(suits filter) {
		for _, n := range c.nodes.best(suits) {
			if asked[n.address] != "" {
				continue
			}
			asked[n.address] = n.name()
			waiting++
			go func() {
				status, err := askStatus(asking, n)
				if err == nil && status.GetFork() {
					proving.Add(1)
				}
				select {
				case answers <- c.newReport(asking, view{n, status, err}):
				case <-asking.Done():
				}
			}()
		}
	}
	seated := func(n *node) bool { // by key too, since a node at an alias has no view
		return hasSeat(n) || c.nodes.votes(n.info.Enrolment.Key) || c.nodes.rank(n) == rankLeaving
	}
	ask(seated)
	listed := c.askWhoIsSeated(asking)
	var enough <-chan time.Time
	for waiting > 0 {
		var r *report
		select {
		case r = <-answers:
			waiting--
		case <-listed:
			if len(rs.all) == 0 {
				giveUp.Stop()
			}
			ask(seated)
			continue
		case <-giveUp.C:
		case <-enough:
		case <-asking.Done():
		}
		if r == nil {
			rs.giveUpOn(asked)
			break
		} else if r.err != nil {
			rs.unreached[r.Name] = true
			continue
		}
		if r.value.GetFork() {
			proving.Add(-1)
		}
		r.took = time.Since(began)
		rs.all = append(rs.all, r)
		rs.answered()
		giveUp.Stop()
		if rs.health().MostAnswered() {
			giveUp.Reset(max(attemptTimeout-r.took, r.took))
		}
		ask(func(n *node) bool { // the client may not know yet of a new seat
			return slices.Contains(r.value.GetAcceptors(), n.name()) || slices.Contains(r.value.GetMatchmakers(), n.name())
		})
		verdict, settled := rs.health().Judge()
		if settled && proving.Load() == 0 {
			return nil
		}
		enough = rs.grace(r.took, verdict.AwaitsWitness && proving.Load() == 0)
	}
	if len(rs.all) > 0 {
		return nil
	}
	v := pick(ctx, c.nodes, anyNode, askStatus)
	if v.err == nil {
		rs.all = append(rs.all, c.newReport(ctx, v))
	}
	return v.err
}

// giveUpOn counts as unreached each node that was asked. That bears only on those that have not answered.
func (rs *reports) giveUpOn(asked map[string]string) {
	for _, name := range asked {
		rs.unreached[name] = true
	}
}

// askWhoIsSeated has two members list the others, and signals after each. A status can take a second,
// so a newcomer that the client learnt of only from the first would double the wait.
func (c *statusReader) askWhoIsSeated(ctx context.Context) <-chan struct{} {
	const lists = 2
	listed := make(chan struct{}, lists)
	nodes := c.nodes.best(hasSeat)
	for _, n := range nodes[:min(len(nodes), lists)] {
		go func() {
			if _, err := c.discovery.askMembers(ctx, n.link()); err == nil {
				listed <- struct{}{}
			}
		}()
	}
	return listed
}

// grace says when to stop waiting for the other nodes. No one node can hurry the client, and a leader's claim is given every chance.
// An accusation with no proof waits for all the others too. But if the leader misses a member sooner than the others do, all are asked again.
func (rs *reports) grace(took time.Duration, awaitsWitness bool) <-chan time.Time {
	claimed := slices.ContainsFunc(rs.all, func(r *report) bool {
		return r.value.GetFresh() && (health.Leads(r.value) || r.value.GetHealthy()) || len(r.value.GetConvicted()) > 0 && !r.ProvedFork
	})
	switch {
	case awaitsWitness && !rs.lastTry && rs.health().MostAnswered():
		return time.After(witnessDelay)
	case claimed || !rs.health().Agreed(func(*api.StatusResponse) bool { return true }):
		return nil
	case slices.ContainsFunc(rs.all, func(r *report) bool { return r.value.GetFork() }):
		return time.After(forkedStatusGrace)
	case !rs.health().MostAnswered():
		return nil
	}
	return time.After(max(statusGrace, took/3))
}
