package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/ledger"
)

const (
	// pollInterval is how often the node's status is looked at while calls depend on it.
	pollInterval = 4 * time.Millisecond
	// quorumTimeout is how long a call waits for the log to take something.
	quorumTimeout = 10 * time.Second
	// leaderlessTimeout ends streams, so that a cut-off node does not keep its clients.
	leaderlessTimeout = 3 * api.Heartbeat
)

// A service is a stretch of time in which the node takes appends and reads. It
// ends when the node is released or halts. Another begins if the node is given roles again.
type service struct {
	context.Context
	end context.CancelFunc
}

// An activity counts the calls that need the node to follow the log. It keeps the node awake for those calls, and ends them when the node is released or halts.
type activity struct {
	*host

	oneBranch func(context.Context) error
	users     atomic.Int64 // calls that need the node to follow the log
	used      await.Signal
	caughtUp  atomic.Bool // a barrier has come back since the node started or idled
	service   atomic.Pointer[service]
}

func newService() *service {
	ctx, end := context.WithCancel(context.Background())
	return &service{ctx, end}
}

// watch keeps the node awake while it has users, and sends them away at once when it is released.
func (s *activity) watch(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var membership *state.Membership
	var woken time.Time
	for {
		var tick <-chan time.Time
		if s.users.Load() > 0 {
			tick = ticker.C
		}
		select {
		case <-ctx.Done():
			return
		case <-s.used:
		case now := <-tick:
			if now.Sub(woken) > api.Heartbeat/2 {
				woken = now
				s.node.Wake()
			}
			if s.halted() {
				s.service.Swap(newService()).end()
			}
			if status := s.node.Status(); status.Membership != membership || status.Dismissed {
				membership = status.Membership
				if status.Released() {
					s.service.Swap(newService()).end()
				}
			}
		}
	}
}

// use runs a call that needs the node to follow the log. Its context ends if the node is released.
func (s *activity) use(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.service.Load(), func() {
		if s.halted() {
			cancel(errForked)
		}
		cancel(errReleased)
	})()
	return s.outlast(func() error { return call(ctx) })
}

// useChain is use for a call whose one answer comes from this node's own chain.
func (s *activity) useChain(ctx context.Context, call func(context.Context) error) error {
	return s.use(ctx, func(ctx context.Context) error {
		err := call(ctx)
		return cmp.Or(s.checkBranch(ctx), err) // a refusal is an answer too
	})
}

// checkBranch withholds an answer that is ready, if a snapshot may have moved the node off the branch that it has served.
func (s *activity) checkBranch(ctx context.Context) error {
	if s.oneBranch == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	err := s.oneBranch(ctx)
	if err != nil && s.halted() {
		return errForked
	}
	return err
}

// outlast is use for a call that goes on if the node is released meanwhile.
func (s *activity) outlast(call func() error) error {
	status := s.node.Status()
	if s.halted() {
		return wire(errForked)
	} else if status.Released() {
		return wire(errReleased)
	}
	if !status.Following {
		s.caughtUp.Store(false)
	}
	s.node.Wake()
	defer s.users.Add(-1)
	if s.users.Add(1) == 1 {
		s.used.Raise()
	}
	return wire(call())
}

// head returns the head to read up to. A node that has just started or woken
// may be far behind, or on an old disk, so its first read is a fresh one.
func (s *freshness) head(ctx context.Context, fresh bool) (*holder.Head, error) {
	if !fresh && s.activity.caughtUp.Load() {
		return s.holder.Head(), nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
	defer cancel()
	barrier := s.barrier
	if s.unheard(s.node.Status()) && s.staysCutOff(ctx) {
		barrier = s.barrierUpstream
	}
	head, err := barrier(ctx)
	if err == nil {
		s.activity.caughtUp.Store(true)
	}
	return head, err
}

// await polls the node's status until done accepts it, or ctx ends.
func (s *host) await(ctx context.Context, done func(*paxos.Status) bool) (*paxos.Status, error) {
	ticker := time.NewTicker(pollInterval / 4)
	defer ticker.Stop()
	for {
		status := s.node.Status()
		if done(status) {
			return status, nil
		}
		select {
		case <-ctx.Done():
			return status, context.Cause(ctx)
		case <-ticker.C:
		}
	}
}

// freshStatus returns a status that holds every change made before the call.
// One of them may be the caller's revocation, which this node had not heard of.
func (s *freshness) freshStatus(ctx context.Context) (*paxos.Status, error) {
	head, err := s.head(ctx, true)
	if err != nil {
		return nil, err
	}
	status, err := s.await(ctx, func(status *paxos.Status) bool { return status.Committed.Height >= head.Height })
	return status, cmp.Or(err, s.rights.checkKey(ctx))
}

// A heartbeat times a stream's signs of life.
type heartbeat struct {
	*time.Ticker
	node    Node
	lastLed time.Time
}

func (s *host) newHeartbeat() *heartbeat {
	return &heartbeat{time.NewTicker(api.Heartbeat), s.node, time.Now()}
}

// excuse begins the wait for a leader anew. A stream of entries needs no leader at this node
// while its entries are answered, or the node's packer reaches an acceptor at which the log has gone further.
func (h *heartbeat) excuse() { h.lastLed = time.Now() }

// check is called at each tick, and fails if the node has been without a leader for too long.
func (h *heartbeat) check() error {
	if h.node.Status().Leader.Node != (ledger.Key{}) {
		h.lastLed = time.Now()
	} else if time.Since(h.lastLed) > leaderlessTimeout {
		return errNoQuorum
	}
	return nil
}
