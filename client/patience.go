package client

import (
	"time"

	"example.com/kestrel/internal/api"
)

// How long the appender waits for its stream, and for its hospital's nodes. A busy client's waits are in move.go.
// A quiet client turns to another node of its hospital almost as soon, which costs it one connection. It signs for itself
// at once only if those nodes have failed. If they are merely late, so are thousands of other clients' answers.

const (
	// siblingAfter is how long a node may answer nothing, if the hospital has another. The move then ends within a second of the order.
	siblingAfter = moveTimeout / 2
	// missedSigns is how many signs of life a quiet client's node may miss.
	missedSigns = 3

	// A client that is not busy, and signs as a last resort, begins with firstContacts acceptors, which make the other copies.
	// It adds one after widenAfter with no answer, and each time that the wait has doubled.
	firstContacts = 2
	widenAfter    = 400 * time.Millisecond

	// A log whose answers usually take over slowLog may be crowded. If its clients all signed for themselves at the first hitch, the
	// acceptors would have twice the packers, and every entry again. So the excess, up to mostExcess, lengthens both limits many times over.
	slowLog            = 120 * time.Millisecond
	mostExcess         = 250 * time.Millisecond
	excessesForSilence = 8
	excessesForStall   = 32
	usualAnswers       = 8 // the usual wait is a mean over about so many
)

// streamLimits returns how long the present stream may be silent, and how long it may answer nothing. Its oldest entry was sent so long ago.
func (a *appender) streamLimits(sent time.Duration) (silence, stall time.Duration) {
	c, present := a.client, a.stream.node
	patience := c.tempo.patience()
	silence = a.timeout.Wait()
	if patience > 0 {
		silence = max(silence, missedSigns*api.QuietLifeInterval(sent))
	}
	if present == nil || len(c.nodes.best(func(n *node) bool { return n != present && c.ownNode(n) })) == 0 {
		silence, stall = max(silence, patience), max(moveTimeout, slowPatiences*patience)
		if !c.bearsWith(a.longestWait()) {
			stall = moveTimeout
		}
		excess := min(max(a.usualWait-slowLog, 0), mostExcess)
		return max(silence, excessesForSilence*excess), max(stall, excessesForStall*excess)
	}
	return silence, siblingAfter
}

// noteWait takes how long the oldest entry waited for its answer. One stall counts for little, so it cannot pass for a crowded log.
func (a *appender) noteWait(waited time.Duration) {
	a.usualWait += (min(waited, 2*(slowLog+mostExcess)) - a.usualWait) / usualAnswers
}

// bearsWith reports whether the client still has patience for nodes that are alive, when its oldest entry has waited so long.
// The hospital's nodes share that time. If each stream had its own, two that answer nothing would keep an entry for ever.
func (c *sender) bearsWith(waited time.Duration) bool {
	return waited < slowPatiences*c.tempo.patience()
}

// mayYetServe reports whether a node of the client's hospital has done nothing worse than to be late. It is a filter.
func (c *sender) mayYetServe(n *node) bool {
	return c.options.Node == "" && (c.nodes.rank(n) == rankOwn || c.discovery.unheard(n) && !n.disowned.Load()) && !n.brokeLately()
}

// A headStart is the time that the hospital's nodes have in one move, before the client's own packer is a candidate.
type headStart struct {
	client  *sender
	began   time.Time
	usual   time.Duration // for a client with no patience
	rivals  filter        // the nodes that have the usual start
	waited  time.Duration // the oldest entry had, when the move began
	silence bool          // the move is not known to be for a node that is alive
}

// lasts reports whether the hospital's nodes are still ahead.
func (h headStart) lasts() bool {
	c, age := h.client, time.Since(h.began)
	patience := c.tempo.patience()
	if age < h.usual && len(c.nodes.best(h.rivals)) > 0 {
		return true
	} else if !h.silence {
		patience *= slowPatiences
	}
	return h.waited+age < patience && len(c.nodes.best(c.mayYetServe)) > 0
}

// hasOwnNodes reports whether the hospital has a node that serves, whether or not it is up.
func (c *sender) hasOwnNodes() bool {
	return len(c.nodes.best(func(n *node) bool { return c.nodes.rank(n) == rankOwn || c.discovery.unheard(n) })) > 0
}

// idle reports whether no entry waits.
func (a *appender) idle() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.sent)+len(a.unsent) == 0
}

// mayLieDormant reports whether the appender can do with no stream until its next entry. When a node ends thousands of
// idle streams, their clients then come back at the pace of their orders.
func (a *appender) mayLieDormant() bool {
	return a.client.tempo.patience() > 0 && len(a.late) == 0 && a.idle() && a.client.hasOwnNodes()
}

// longestWait returns how long ago the oldest entry with no answer was accepted, whether or not it has been sent.
func (a *appender) longestWait() (waited time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, queue := range [][]*pending{a.sent, a.unsent} {
		if len(queue) > 0 {
			waited = max(waited, time.Since(queue[0].acceptedAt))
		}
	}
	return waited
}
