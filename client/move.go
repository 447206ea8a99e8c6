package client

import (
	"context"
	"errors"
	"time"
)

// The appender prefers a node of the client's own hospital, which packs for all its callers and can judge old
// conditions by its index. With no such node usable it signs for itself, and it goes back when there is one.
//
// A new stream opens only once the cluster has committed something, so nothing is resent while the cluster as a whole is
// stalled. And the old stream is first given time to answer what it has, so a move resends only what a silent node holds.

const (
	// A node sends a sign of life every 25 ms while entries wait. After the timeout with none, the appender looks for another
	// maker. Resending could swamp a thin link, so the timeout doubles with each such move, and shrinks only while there is progress.
	minTimeout = 100 * time.Millisecond
	maxTimeout = 8 * time.Second
	// A node that is alive is left when it keeps an entry waiting for the patience. It then has maxDrain to answer what
	// it was sent. It may simply be too small for the load, so the time until it is tried again doubles each time.
	patience    = time.Second
	maxDrain    = 4 * time.Second
	minStayAway = 5 * time.Second
	maxStayAway = 5 * time.Minute
	// firstStart is how long a new client tries its hospital's nodes alone, unless they fail. Nothing is on its way yet, and connecting takes a while.
	firstStart = time.Second
)

var errSlow = errors.New("it kept entries waiting while the log went on")

// A move is the search for the next stream. The present stream, if there is one, goes on meanwhile.
type move struct {
	found  chan answer[*stream]
	cancel context.CancelFunc
	cause  error // errSilent or errSlow, if the present stream is at fault
}

// ownNode reports whether a node is one to sign the client's entries. Such a node is believed when it refuses an
// entry, and its hospital is known from its enrolment. Like every filter, this needs the directory's lock.
func (c *Client) ownNode(n *node) bool {
	if c.options.Node != "" {
		return n.view.Load().GetHospital() == c.credentials.Hospital
	}
	return c.nodes.rank(n) == rankOwn && (!n.shunned() || c.maker == nil)
}

// seek starts a move. The client's own maker is a candidate if orSign is set, after the hospital's nodes have had a start.
func (a *appender) seek(cause error, orSign bool) {
	a.endMove()
	c := a.client
	ctx, cancel := context.WithCancel(c.ctx)
	m := &move{found: make(chan answer[*stream], 1), cancel: cancel, cause: cause}
	a.move = m
	var present *node
	if a.stream != nil {
		present = a.stream.node
	}
	other := func(n *node) bool { return n != present }
	otherOwn := func(n *node) bool { return other(n) && c.ownNode(n) }
	began := time.Now()
	// A node that has failed is better than nothing, if the acceptors are out of the client's reach.
	anyOwn := func(n *node) bool {
		return otherOwn(n) || orSign && other(n) && time.Since(began) > patience && c.nodes.rank(n) == rankOwn
	}
	start := hedgeDelay
	if a.heardAt.IsZero() {
		start = firstStart
	}
	orSign = orSign && c.maker != nil && (c.options.Node == "" || len(c.nodes.best(c.ownNode)) == 0)
	atNode, endAtNode := context.WithCancel(ctx)
	signing, endSigning := context.WithCancel(ctx)
	found := make(chan answer[*stream], 2)
	go func() { found <- pick(atNode, c.nodes, anyOwn, c.openStream) }()
	go func() {
		for orSign && time.Since(began) < start && len(c.nodes.best(otherOwn)) > 0 && sleep(signing, minRest) {
			continue
		}
		if orSign && signing.Err() == nil {
			found <- c.openOwnStream(signing, other)
		}
	}()
	go func() {
		first := <-found
		if first.node == nil {
			endAtNode()
		} else {
			endSigning()
		}
		m.found <- first
	}()
}

func (a *appender) endMove() {
	if a.move != nil {
		a.move.cancel()
		a.move = nil
	}
}

func (a *appender) onFound(next answer[*stream]) error {
	if a.client.ctx.Err() != nil {
		return ErrClosed
	} else if next.err != nil {
		return next.err
	}
	s, cause := next.value, a.move.cause
	if a.stream != nil && a.stream.node == nil && s.node == nil {
		a.endMove() // the client's own maker knows best what to do; the search was for an error that would end it
		a.stream.since = time.Now()
		return nil
	}
	s.close, s.since, a.move = a.move.cancel, time.Now(), nil
	if cause != nil {
		a.blame(cause)
	}
	if errors.Is(cause, errSilent) {
		a.timeout = min(2*a.timeout, maxTimeout)
	} else if a.stream != nil {
		a.mu.Lock()
		a.next = s
		a.mu.Unlock()
		if cause != nil {
			if time.Since(a.returnAt) > maxStayAway {
				a.stayAway = minStayAway
			}
			a.returnAt, a.stayAway = time.Now().Add(a.stayAway), min(2*a.stayAway, maxStayAway)
		}
		if !a.drained() {
			return nil
		}
	}
	a.use(s)
	return nil
}

func (a *appender) blame(err error) {
	if a.trouble = err; a.stream.node != nil {
		a.trouble = a.client.nodes.blame(a.stream.node, err)
	}
}

// onMembers moves off a node that is leaving, and back to the hospital's node once there is one.
func (a *appender) onMembers() {
	if a.stream == nil || a.next != nil || a.move != nil || a.client.options.Node != "" {
		return
	}
	switch nodes, present := a.client.nodes, a.stream.node; {
	case present == nil:
		if _, waited := a.oldestWait(); waited < patience/4 && time.Now().After(a.returnAt) && len(nodes.best(a.client.ownNode)) > 0 {
			a.seek(nil, false)
		}
	case nodes.rank(present) != rankOwn && !present.view.Load().GetVoting(): // a leaver is good until its newcomer has caught up
		a.seek(nil, true)
	}
}

// watchStream runs at each tick.
func (a *appender) watchStream() {
	sent, accepted := a.oldestWait()
	age, atNode := time.Since(a.stream.since), a.stream.node != nil
	if !atNode { // a backlog at the client's own maker is the log's, and would be no less at a node
		accepted = min(accepted, time.Since(a.progressAt))
	}
	silent := atNode && min(sent, age, time.Since(a.heardAt)) > a.timeout
	switch {
	case a.next != nil:
		if silent || sent == 0 || time.Since(a.progressAt) > patience || time.Since(a.next.since) > maxDrain {
			a.use(a.next)
		}
	case atNode && a.client.options.Node != "", a.move != nil && errors.Is(a.move.cause, errSilent):
	case silent:
		a.seek(errSilent, true)
	case min(accepted, age) > patience && (a.move == nil || a.move.cause == nil):
		a.seek(errSlow, true)
	}
}

// A Route says how a client's entries have been reaching the log.
type Route struct {
	Node    string // the node that last signed them, or empty if the client did, or none was sent
	Streams uint64 // how many it has opened; each after the first is a move
	Resent  uint64 // how often an entry was sent again on another stream
}

// Route is for monitoring.
func (c *Client) Route() Route {
	c.appender.mu.Lock()
	defer c.appender.mu.Unlock()
	return c.appender.route
}
