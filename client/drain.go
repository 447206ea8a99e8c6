package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// moveWithin bounds the wait for a drained node's clients to move. Those of earlier releases stay until it stops.
const moveWithin = 5 * time.Second

// leastLease is the time that a node needs for its clients to move, and to stop. If its lease ended sooner, the next turn would count on it.
const leastLease = 30 * time.Second

// Drain waits until the log can spare one of the hospital's nodes, and returns once that node may be stopped.
// It needs the credentials of an operator of that hospital, or the node's own. It calls report, unless that is nil, with what it waits for.
//
// Time in line counts as progress, so only the context bounds it. If the call ends early, the node keeps its place until [Client.Undrain].
// To repeat the call does not lengthen a lease. One that is about to end is given back, and the node waits for a new turn.
func (c *Client) Drain(ctx context.Context, name string, length time.Duration, report func(Progress)) (admin.Lease, error) {
	lease, err := c.operator.awaitTurn(ctx, name, length, admin.Lease{}, report)
	// Once only, since this machine's clock may be what is wrong.
	if err == nil && !lease.Until.IsZero() && length >= 2*leastLease && time.Until(lease.Until) < leastLease {
		if err := c.Undrain(ctx, name); err != nil {
			return admin.Lease{}, err
		}
		lease, err = c.operator.awaitTurn(ctx, name, length, lease, report)
	}
	if err != nil || lease.Until.IsZero() {
		return lease, err
	}
	moving, cancel := context.WithTimeout(ctx, moveWithin)
	defer cancel()
	// The lease holds whether or not the node answers.
	_ = c.operator.awaitOwnWord(moving, name, func(s *api.StatusResponse) bool { return s.GetDrained() && s.GetAppendStreams() == 0 })
	return lease, nil
}

func (c *operator) awaitTurn(ctx context.Context, name string, length time.Duration, former admin.Lease, report func(Progress)) (admin.Lease, error) {
	s := &submission{client: c, report: report, ofDrain: true}
	if err := s.run(ctx, ledger.Draining(name, uint64(max(0, length+time.Second-1)/time.Second))); err != nil {
		return admin.Lease{}, err
	}
	return c.lease(ctx, name, former)
}

// lease reads a granted lease from the list of a seated node that has it. One that is behind may still list the former lease.
func (c *operator) lease(ctx context.Context, name string, former admin.Lease) (lease admin.Lease, _ error) {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	err := fanOut(ctx, c.core, hasSeat, func(ctx context.Context, n *node, tell func([]*api.Member)) error {
		res, err := n.link().Members(ctx, &api.MembersRequest{Brief: true, Also: name})
		m := memberNamed(res.GetMembers(), name)
		if until := int64(m.GetDrainedUntilMs()); err == nil && (until == 0 || until == former.Until.UnixMilli()) && !released(m) {
			return errors.New("it lists no lease")
		} else if err == nil {
			tell(res.GetMembers())
		}
		return err
	}, func(a answer[[]*api.Member]) (bool, error) {
		self := memberNamed(a.value, name)
		if a.err != nil || released(self) {
			return a.err == nil, nil
		}
		lease = admin.Lease{Until: time.UnixMilli(int64(self.GetDrainedUntilMs())).UTC(), OnlyNode: self.GetAcceptor() || relayed(self)}
		for _, m := range a.value {
			standsIn := m != self && m.GetHospital() == self.GetHospital() && !m.GetBarred() && (m.GetAcceptor() || relayed(m) && !released(m))
			lease.OnlyNode = lease.OnlyNode && !standsIn
		}
		return true, nil
	})
	if err != nil {
		return lease, ended(ctx, errors.New("the lease was granted, and no acceptor lists it: ask again"))
	}
	return lease, nil
}

// Undrain ends a node's lease, or takes the node out of line. It needs the same credentials as Drain.
// Other nodes get their turns only once the log can do without them, so the node counts as away until it has caught up.
func (c *Client) Undrain(ctx context.Context, name string) error {
	return (&submission{client: c.operator, ofDrain: true}).run(ctx, ledger.Undraining(name))
}

// AwaitReady returns once one of the hospital's nodes says that it is ready, a drain aside. Only the context bounds it.
func (c *Client) AwaitReady(ctx context.Context, name string) error {
	return c.operator.awaitOwnWord(ctx, name, func(s *api.StatusResponse) bool { return s.GetUnready() == "" })
}

// awaitOwnWord asks a node about itself until the answer suits.
func (c *operator) awaitOwnWord(ctx context.Context, name string, suits func(*api.StatusResponse) bool) error {
	var trouble error
	for ok := true; ok; ok = await.Sleep(ctx, api.RepeatEvery) {
		nodes := c.nodes.bestOfAll(func(n *node) bool { return n.name() == name })
		if len(nodes) == 0 {
			return fmt.Errorf("%w: %s has no node named %q", ErrInvalid, c.credentials.Hospital, name)
		}
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		own, err := nodes[0].link().Status(attempt, &api.StatusRequest{Own: true})
		cancel()
		if err == nil && suits(own) {
			return nil
		} else if err == nil {
			trouble = fmt.Errorf("%s is not ready: %q", name, own.GetUnready())
		} else if ctx.Err() == nil {
			trouble = fmt.Errorf("%s does not answer: %w", name, err)
		}
	}
	return ended(ctx, trouble)
}
