package paxos

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A change to the membership comes from a node's node info, an operator's request or the
// reconciler. It waits in the leader's queue for the next block.

const (
	// holdFor is how long a node keeps an operator's request after it was last handed it.
	holdFor = 10 * time.Second
	// maxHeld bounds the requests that a node keeps for the operators of one hospital.
	maxHeld = 8
)

// A held request is one that this node passes to the leader until the log has decided it.
type held struct {
	*ledger.AdminRequest
	outgoing []ledger.Key // the seated members that would be on their way out if it were obeyed
	until    time.Duration
}

// signNodeInfo gives the node info a serial above any earlier one: the time, unless the clock has gone back.
func (c *Core) signNodeInfo() {
	c.NodeInfo.Serial = c.clock()
	if self := c.membership().Member(c.seat.Node); self != nil {
		c.NodeInfo.Serial = max(c.NodeInfo.Serial, self.Serial+1)
	}
	c.NodeInfo = c.NodeInfo.Sign(c.Lineage.ID(), c.Key)
}

// Admit asks for a node to be made a member, given node info that it has shown. It does nothing
// unless this node leads.
func (c *Core) Admit(nodeInfo state.NodeInfo) error {
	if c.lead == nil {
		return nil
	}
	return c.admit(nodeInfo)
}

// admit adds a node that shows its enrolment to the membership, or updates its node info unless it is released.
func (c *Core) admit(nodeInfo state.NodeInfo) error {
	if c.proposedMembership().Has(nodeInfo) || c.released(nodeInfo.Enrolment.Key) {
		return nil
	}
	change := state.Change{Kind: state.Admit, NodeInfo: nodeInfo}
	if err := c.mayPropose(&change); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.lead.changes, func(o state.Change) bool { return o.NodeInfo.Enrolment.Key == nodeInfo.Enrolment.Key }) {
		c.change(change) // one at a time, so that no node fills the queue
	}
	return nil
}

// onRequest takes an operator's request, from this node's own API or from another node.
// An operator hands it to every acceptor, so that no leader can keep it out unnoticed (suspect.go).
func (c *Core) onRequest(from ledger.Key, m *Request) error {
	request := &m.AdminRequest
	if err := c.membership().CheckRequest(request, c.place()); errors.Is(err, state.ErrSpent) {
		return nil // it may only be early or late
	} else if err != nil {
		return err
	}
	if !c.seated(c.seat.Node) {
		if from == c.seat.Node {
			c.send(m, c.others(c.chain.Charter().Acceptors.Nodes())...)
		}
		return nil
	}
	c.hold(request)
	// Each seated node passes on one request at a time, so this queue has room for them all.
	queued := func(o state.Change) bool { return o.Kind == state.Request && *o.AdminRequest == *request }
	if c.lead != nil && from != c.seat.Node && c.seated(from) && !slices.ContainsFunc(c.lead.changes, queued) {
		c.change(state.Change{Kind: state.Request, AdminRequest: request})
	}
	c.passOnRequest()
	return nil
}

func (c *Core) hold(request *ledger.AdminRequest) {
	colleagues := 0
	for _, h := range c.held {
		if *h.AdminRequest == *request {
			h.until = c.now + holdFor
			return
		} else if h.Operator.Hospital == request.Operator.Hospital {
			colleagues++
		}
	}
	if colleagues >= maxHeld {
		return // the API hands it in again
	}
	if after, err := c.membership().With(&state.Change{Kind: state.Request, AdminRequest: request}, c.place()); err == nil {
		c.held = append(c.held, &held{request, outgoing(after), c.now + holdFor})
	}
}

// passOnRequest sends the oldest request that is still undecided to the leader, at once and then every retryEvery.
func (c *Core) passOnRequest() {
	for len(c.held) > 0 && (c.now > c.held[0].until || c.membership().CheckRequest(c.held[0].AdminRequest, c.place()) != nil) {
		c.held, c.passAt = c.held[1:], 0
		c.noteDecided()
	}
	if len(c.held) == 0 || !c.due(&c.passAt) {
		return
	}
	if c.lead != nil {
		c.change(state.Change{Kind: state.Request, AdminRequest: c.held[0].AdminRequest})
	} else if leader := c.Leader().Node; leader != (ledger.Key{}) {
		c.send(&Request{*c.held[0].AdminRequest}, c.others([]ledger.Key{leader})...)
	}
}

// change queues a change for the leader's next block. If the queue is full it is dropped, and
// whoever wants it asks again. Admissions, of which there may be thousands, leave room for the rest.
func (c *Core) change(change state.Change) {
	if l := c.lead; len(l.changes) < maxQueueChanges || change.Kind != state.Admit && len(l.changes) < 3*maxQueueChanges {
		change.Time = c.clock()
		l.changes = append(l.changes, change)
	}
}

// queued reports whether a change of the given kind is waiting for a block.
func (c *Core) queued(kind state.ChangeKind) bool {
	return slices.ContainsFunc(c.lead.changes, func(change state.Change) bool { return change.Kind == kind })
}

// place stands for the block after the committed one, in the certified round.
func (c *Core) place() state.Place {
	return state.Place{Lineage: c.Lineage, Charter: c.chain.Charter(), Height: c.chain.Height() + 1}
}

// nextPlace is the leader's next block.
func (c *Core) nextPlace() state.Place {
	return state.Place{Lineage: c.Lineage, Charter: c.lead.charter, Height: c.signer.Proposed().Height + 1}
}

// mayPropose says why the leader's next block may not hold the change.
func (c *Core) mayPropose(change *state.Change) error {
	_, err := c.proposedMembership().With(change, c.nextPlace())
	return err
}
