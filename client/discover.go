package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/api"
)

const (
	refreshEvery  = time.Second
	refreshPause  = 20 * time.Millisecond // between refreshes, however fast rounds change
	surveyTimeout = 3 * time.Second
	surveyGrace   = 300 * time.Millisecond // to wait for a better list once there is one
	surveyPause   = 100 * time.Millisecond
	maxSurveyed   = 64 // nodes asked at once
)

// discover finds the first list of members.
func (c *Client) discover(ctx context.Context) error {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	var last error
	for {
		err := c.survey(ctx)
		if err == nil {
			break
		}
		if errors.Is(err, ErrDenied) {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if !sleep(ctx, surveyPause) {
			return ended(ctx, last)
		}
	}
	if name := c.options.Node; name != "" && c.nodes.member(name) == nil {
		return fmt.Errorf("%w: the cluster has no member named %q", ErrInvalid, name)
	}
	c.nodes.save()
	return nil
}

// survey asks every known address for the members, and then those that the
// answers name, until it has a list that is up to date or can do no better.
func (c *Client) survey(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers := make(chan answer[bool], maxSurveyed)
	asked, waiting := map[string]bool{}, 0
	err := errors.New("no node answered")
	for {
		addresses := c.nodes.addresses(func(n *node) bool { return !asked[n.address] })
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		for _, address := range addresses[:min(len(addresses), maxSurveyed-waiting)] {
			asked[address] = true
			waiting++
			go func() {
				current, err := c.askMembers(ctx, c.newLink(ctx, address, ""))
				answers <- answer[bool]{value: current, err: err}
			}()
		}
		if waiting == 0 {
			return err
		}
		a := <-answers
		waiting--
		// Some nodes lag an admission, so a list that lacks the client's only node is no reason to stop.
		usable := c.options.Node == "" || c.nodes.member(c.options.Node) != nil
		switch {
		case a.value && usable:
			return nil
		case a.err == nil:
			if err = nil; usable {
				time.AfterFunc(surveyGrace, cancel) // the first to fire counts
			}
		case err != nil && errors.Is(a.err, ErrDenied): // it stands unless another node answers
			err = a.err
		case err != nil && ctx.Err() == nil && !errors.Is(err, ErrDenied):
			err = noting(errors.New("no node answered"), a.err)
		}
	}
}

// askMembers adopts a node's list, and reports whether it is likely to be up to date.
func (c *Client) askMembers(ctx context.Context, from link) (current bool, _ error) {
	list, err := from.Members(ctx, &api.MembersRequest{})
	if err != nil {
		return false, callError(err)
	}
	if id := c.verifier.lineage.ID(); !bytes.Equal(list.GetLog(), id[:]) {
		return false, fmt.Errorf("%s serves another log than the profile's genesis", list.GetNode())
	}
	c.nodes.adopt(list)
	signal(c.appender.reconsider)
	self := memberNamed(list.GetMembers(), list.GetNode())
	return list.GetLeader() != "" && (holdsLog(self) || self.GetGatewayOnly()), nil
}

// keepUp follows the members and the head until the client is closed. A new
// round prompts it, since that is how the members change.
func (c *Client) keepUp() {
	ticker := time.NewTicker(refreshEvery)
	defer ticker.Stop()
	for sleep(c.ctx, refreshPause) {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		case <-c.verifier.newRound:
		}
		if !c.refresh() && c.options.Node == "" {
			_ = c.survey(c.ctx) // calls report the cluster's absence; here it is only waited out
		}
		c.nodes.save()
	}
}

// refresh asks one node, a different one each time, so that a node which is cut
// off cannot make its old view last. It reports whether the answer was up to date.
func (c *Client) refresh() bool {
	nodes := c.nodes.best(func(n *node) bool { return c.nodes.following(n) && !n.shunned() })
	if len(nodes) == 0 {
		return false
	}
	n := nodes[rand.IntN(len(nodes))] //nolint:gosec // no secret
	ctx, cancel := context.WithTimeout(c.ctx, refreshEvery)
	defer cancel()
	current, err := c.askMembers(ctx, n.link())
	if current {
		_, err = c.verifier.end(ctx, n.link(), false)
	}
	if err != nil {
		_ = c.nodes.blame(n, err)
	}
	return current
}

// sleep reports whether ctx outlasted the time.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
