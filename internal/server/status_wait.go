package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// A slow quorum must not pass for a lost one. A leader steps down when it hears no majority or commits nothing,
// so while one is heard there is reason to wait. The waits also grow with the round trip to a majority.
const (
	// statusTimeout is how long Status tries for a quorum while it hears no leader.
	statusTimeout = 1500 * time.Millisecond
	// ledTimeout is how long it tries while it hears one. That allows for slow disks.
	ledTimeout = 4 * time.Second
	// verdictTimeout is how long it then waits for the leader's verdict on that moment.
	verdictTimeout = 500 * time.Millisecond
	// maxStatusWait bounds them all, so that a command with the default timeout gets an answer.
	maxStatusWait = 8 * time.Second

	commitTrips  = 4 // to the leader, behind a block in flight, for the votes, and one to spare
	verdictTrips = 2 // for the members' heartbeats, and for the leader's
)

// verdict commits a block, and waits for the leader's verdict on that height. An older verdict may predate a failure.
// Members that are whole, and only late with the block, have the rest of statusTimeout if that is longer.
func (s *statusServer) verdict(ctx context.Context) (status *paxos.Status, height ledger.Height, fresh bool) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, maxStatusWait)
	defer cancel()
	committing, cancel := s.whileLed(ctx, statusTimeout, func(status *paxos.Status) time.Duration {
		return ledTimeout + commitTrips*status.QuorumTrip
	})
	head, err := s.freshness.head(committing, true)
	cancel()
	if err != nil || s.relayed() { // one that is relayed to gives its own view only when no acceptor would
		return s.node.Status(), 0, false
	}
	committed := time.Now()
	status, _ = s.await(ctx, func(status *paxos.Status) bool { // if time runs out, the status says who is late
		due := time.Since(committed) >= verdictTimeout+verdictTrips*status.QuorumTrip
		overdue := time.Since(began) >= statusTimeout+(commitTrips+verdictTrips)*status.QuorumTrip
		return healthyAt(status, head.Height) || due && (status.HealthyThrough == 0 || overdue)
	})
	return status, head.Height, true
}

// whileLed returns a context that lasts for least, and then while the node hears a leader, up to most.
func (s *host) whileLed(ctx context.Context, least time.Duration, most func(*paxos.Status) time.Duration) (context.Context, context.CancelFunc) {
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(least, func() {
		defer cancel()
		_, _ = s.await(ctx, func(status *paxos.Status) bool { // it fails only if ctx has ended already
			return status.Leader == ledger.Seat{} || time.Since(began) >= most(status)
		})
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
