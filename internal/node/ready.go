package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// A node is not ready while it is further behind the leader than this: some seconds at full rate.
	readyLagBlocks = 2000

	// A leader calls a member that has a role within a second. A node that has not been called for this long has none.
	uncalledFor = 2 * time.Second

	// Each answer that a node is safe to stop commits a block, and anyone may ask. This bounds the blocks.
	stopChecksPerSecond = 4
	stopCheckTimeout    = 2500 * time.Millisecond
	stopCheckTrips      = 6 // to a majority: four for the commit, and two for the leader's verdict
	verdictPoll         = 10 * time.Millisecond
)

// errUnhealthy gives no detail, since anyone may ask.
var errUnhealthy = errors.New("the cluster is not healthy: see kestrel status")

// readiness records the steps of a node's start. Each is needed only once, so load or a change of leader does not take every node from its clients at once.
type readiness struct {
	heardLeader atomic.Pointer[time.Time] // when it first did, or nil
	knowsRoles  atomic.Bool               // it has followed the log into the leader's round, or has been left idle
	stocked     atomic.Bool               // it has been an acceptor with its seat and all its history
}

// ready says why clients should not be sent to this node, and a roll should not go on from it, if they should not.
func (n *node) ready() error {
	err := n.caughtUp()
	if err == nil && n.drained() {
		return errors.New("drained: it may be stopped at any moment")
	}
	return err
}

func (n *node) drained() bool { return n.Status().Drained() || n.roster.Drained() }

// caughtUp is ready, a drain aside. It waits only for what this node is doing, and never for another node's health.
func (n *node) caughtUp() error {
	if err := n.alive(); err != nil {
		return err
	}
	status := n.Status()
	self := status.Membership.Member(n.seat.Node)
	switch {
	case n.halted():
		return errors.New("halted: the log has forked")
	case status.Released():
		return errors.New("released: this machine may be switched off")
	case status.Leader == ledger.Seat{}:
		return errors.New("no leader is heard")
	case self == nil && status.Following:
		return errors.New("not yet admitted")
	case lag(status) > readyLagBlocks:
		return fmt.Errorf("catching up: %d blocks behind", lag(status))
	case !n.readiness.learnRoles(status, time.Now()):
		return errors.New("catching up: it does not yet know its roles")
	case self == nil:
		return nil
	}
	return n.readiness.checkRoles(status, self, len(n.fetchProblems()) > 0, len(n.replicator.History.Problems()) > 0)
}

// learnRoles reports whether the node's membership can be believed. An empty disk shows the founders' roles, and not today's.
func (r *readiness) learnRoles(status *paxos.Status, now time.Time) bool {
	r.heardLeader.CompareAndSwap(nil, &now)
	inLeadersRound := status.Following && !status.Charter.Round.Less(status.LeaderRound)
	leftIdle := !status.Following && now.Sub(*r.heardLeader.Load()) >= uncalledFor
	if status.Relayed || inLeadersRound || leftIdle {
		r.knowsRoles.Store(true)
	}
	return r.knowsRoles.Load()
}

// checkRoles requires a member's seats, and an acceptor's history. It does not wait for history that no node or store gives, since
// that wait might never end: bodiesStuck and restStuck say that the body fetcher, or the copying of outlines and old blocks, has reported so.
func (r *readiness) checkRoles(status *paxos.Status, self *state.Member, bodiesStuck, restStuck bool) error {
	held := status.Peers[self.Key()].Holding
	switch {
	case self.Acceptor && !status.Charter.Acceptors.Has(status.Seat), self.Matchmaker && !status.Charter.Matchmakers().Has(status.Seat):
		return errors.New("it waits for its seat")
	case !self.Acceptor, r.stocked.Load():
		return nil
	case status.Whole(self.Key()):
		r.stocked.Store(true)
		return nil
	}
	hasRecent := held.Covers(status.Membership, status.Charter.Base.Height)
	if (hasRecent || bodiesStuck || restStuck && !held.Evidence) && (held.Lacking == 0 || restStuck) {
		return nil
	}
	return errors.New("copying history")
}

// stopProbe returns the check of /safe-to-stop. It passes while this node holds a drain. Otherwise it passes if the log could do
// without any one node and its disk, and this node would be granted a drain at once.
// The verdict is on a block that was committed after the call began.
func (n *node) stopProbe() func(context.Context) error {
	checks := rate.NewLimiter(stopChecksPerSecond, 1)
	return func(ctx context.Context) error {
		status := n.Status()
		switch err := n.caughtUp(); {
		case n.roster.Drained():
			return nil
		case status.Drained():
		case err != nil:
			return err
		case status.Relayed:
			return errors.New("this node does not hear the leader itself: drain it, or ask an acceptor or a spare")
		case status.HealthyThrough == 0:
			return errUnhealthy
		}
		n.Wake()
		ctx, cancel := context.WithTimeout(ctx, stopCheckTimeout+stopCheckTrips*status.QuorumTrip)
		defer cancel()
		if checks.Wait(ctx) != nil {
			return errors.New("too many are asking: ask again")
		}
		return n.awaitSpare(ctx)
	}
}

// awaitSpare commits a block, and waits for the leader's word that every seat has synced it.
func (n *node) awaitSpare(ctx context.Context) error {
	var nonce ledger.Nonce
	rand.Read(nonce[:])
	proof, err := n.barriers.Pass(ctx, nonce)
	if err != nil {
		return errors.New("no quorum answered in time")
	}
	for {
		err := n.canBeSpared(ctx, proof.Commit.Certificate.Tip.Height)
		if err == nil || !await.Sleep(ctx, verdictPoll) {
			return err
		}
	}
}

// canBeSpared judges by a status that has reached a height.
func (n *node) canBeSpared(ctx context.Context, height ledger.Height) error {
	switch status := n.Status(); {
	case status.Drained() && status.Committed.Height < height:
		return errors.New("catching up: its drain may have ended")
	case status.Drained() && status.Leads():
		return errors.New("it is handing over the lead")
	case status.Drained():
		return nil
	}
	_, err := n.inLoop(ctx, func() error { return n.core.CheckSparing() })
	if err != nil {
		err = errors.New("the log or this node's hospital cannot spare it now: kestrel node drain waits for a turn")
	}
	return cmp.Or(canSpareOne(n.Status(), height), err)
}

// canSpareOne requires the leader's word that the cluster is healthy through a height, and groups that have a majority without one seat.
func canSpareOne(status *paxos.Status, through ledger.Height) error {
	for _, group := range []ledger.Group{status.Charter.Acceptors, status.Charter.Matchmakers()} {
		if len(group) == group.Majority() {
			return errors.New("a group of one or two needs every member")
		}
	}
	if status.HealthyThrough < through || status.Leader == (ledger.Seat{}) {
		return errUnhealthy
	}
	return nil
}
