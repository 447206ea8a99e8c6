package paxos

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

// Payloads do not pass through the leader. A gateway sends each batch to every
// acceptor, where it waits in the pool, and a proposal names its batches. Only
// whole blocks, checked against their headers, leave this file, so nothing in
// it bears on safety. Whatever it loses is sent again or fetched.

const (
	maxPoolBytes = 256 << 20
	keepWaiting  = 3 * time.Second        // by then its gateway has sent a batch again
	keepOrdered  = 150 * time.Millisecond // for those that it did not reach

	// A batch has a shorter way to go than the proposal that names it, so one
	// that is this much later is asked of the leader.
	missAfter    = 5 * time.Millisecond
	maxProposals = 1024 // that wait for batches

	// A gateway whose batch was late is likely to be late again, and every block
	// would wait for it. So for a while the leader passes its batches on unasked,
	// at a rate that leaves room for everything else.
	carryFor       = 5 * time.Second
	carryBytesEach = 32 // microsecond
	carryBurst     = 100 * time.Millisecond
)

// A pool holds the batches that gateways have sent, and the proposals that wait for some.
type pool struct {
	queues    []*queue
	turn      int
	bytes     int
	proposals []*unfilled
}

// A queue is one gateway's batches, by number. Each gateway has its own, so
// that a flood from one neither delays nor crowds out the others.
type queue struct {
	gateway ledger.Seat
	batches []pooled
	ordered uint64 // a block has named this number, or passed it by
	bytes   int
}

type pooled struct {
	*Submit
	bytes int
	until time.Duration
}

type unfilled struct {
	*Propose
	hash  ledger.Hash
	since time.Duration
	asked bool
}

func (p *pool) queue(gateway ledger.Key) *queue {
	for _, q := range p.queues {
		if q.gateway.Node == gateway {
			return q
		}
	}
	return nil
}

func (q *queue) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(q.batches, number, func(b pooled, number uint64) int { return cmp.Compare(b.ID.Number, number) })
}

func (p *pool) find(id BatchID) *pooled {
	if q := p.queue(id.Gateway.Node); q != nil && q.gateway == id.Gateway {
		if i, found := q.search(id.Number); found {
			return &q.batches[i]
		}
	}
	return nil
}

func (p *pool) add(m *Submit, now time.Duration) {
	q := p.queue(m.ID.Gateway.Node)
	if q == nil {
		q = &queue{}
		p.queues = append(p.queues, q)
	}
	if q.gateway != m.ID.Gateway { // it has restarted
		p.drop(q, len(q.batches))
		q.gateway, q.ordered = m.ID.Gateway, 0
	}
	i, found := q.search(m.ID.Number)
	if found {
		return
	}
	bytes := ledger.Size(m)
	q.batches = slices.Insert(q.batches, i, pooled{m, bytes, now + keepWaiting})
	for q.bytes, p.bytes = q.bytes+bytes, p.bytes+bytes; p.bytes > maxPoolBytes; {
		p.drop(slices.MaxFunc(p.queues, func(a, b *queue) int { return cmp.Compare(a.bytes, b.bytes) }), 1)
	}
}

// drop drops the queue's oldest batches.
func (p *pool) drop(q *queue, n int) {
	for _, b := range q.batches[:n] {
		q.bytes, p.bytes = q.bytes-b.bytes, p.bytes-b.bytes
	}
	clear(q.batches[:n])
	q.batches = q.batches[n:]
}

// order notes that a block names the batch, which the pool must hold.
func (p *pool) order(id BatchID, now time.Duration) {
	q := p.queue(id.Gateway.Node)
	for i, _ := q.search(id.Number); i >= 0 && q.batches[i].until > now+keepOrdered; i-- {
		q.batches[i].until = now + keepOrdered
	}
	q.ordered = max(q.ordered, id.Number)
}

func (q *queue) waiting() bool {
	return len(q.batches) > 0 && q.batches[len(q.batches)-1].ID.Number > q.ordered
}

func (p *pool) waiting() bool { return slices.ContainsFunc(p.queues, (*queue).waiting) }

// next orders a waiting batch of the gateway whose turn it is, if there is one.
func (p *pool) next(now time.Duration) *pooled {
	for range p.queues {
		p.turn = (p.turn + 1) % len(p.queues)
		if q := p.queues[p.turn]; q.waiting() {
			i, _ := q.search(q.ordered + 1)
			p.order(q.batches[i].ID, now)
			return &q.batches[i]
		}
	}
	return nil
}

// Receivers returns the nodes that a gateway should send its batches to, perhaps including this one.
func (c *Core) Receivers() []ledger.Key {
	nodes := append(c.chain.charter().Acceptors.Nodes(), c.roster().Keys(fed)...)
	if leader := c.Leader().Node; leader != (ledger.Key{}) {
		nodes = append(nodes, leader)
	}
	slices.SortFunc(nodes, ledger.Key.Compare)
	return slices.Compact(nodes)
}

// fed reports whether a member takes the whole stream as it is ordered: it is
// an acceptor, is about to be, or was until just now.
func fed(m *state.Member) bool { return m.Acceptor || m.Departing() }

// onSubmit takes a batch from its gateway, or from a leader that passes it on.
func (c *Core) onSubmit(from ledger.Key, m *Submit) error {
	if from != m.ID.Gateway.Node && from != c.Leader().Node {
		return nil
	}
	if slices.ContainsFunc(m.Batch.Barriers, func(b state.Barrier) bool { return b.Gateway != m.ID.Gateway }) {
		return fmt.Errorf("batch %d of %v holds another gateway's barrier", m.ID.Number, m.ID.Gateway)
	}
	c.pool.add(m, c.now)
	if len(c.pool.proposals) == 0 {
		return nil
	}
	return c.fillProposals()
}

// onPropose takes the leader's next block. A newcomer is sent blocks before it
// has a seat, so that it can vote from the first block of its round.
func (c *Core) onPropose(from ledger.Key, m *Propose) error {
	if from != m.Round.Leader.Node {
		return fmt.Errorf("block %d comes from a node that does not lead its round", m.Height)
	}
	if m.Charter != nil {
		if err := c.chain.learn(c.Lineage.Named([]*ledger.Charter{m.Charter}, &m.Proposal)...); err != nil && !errors.Is(err, ledger.ErrUnknownCharter) {
			return err
		}
		c.noteOpened(m.Round, m.Charter)
	}
	c.hearLeader(m.Round, true)
	if c.congested {
		return nil // it catches up when the disk has
	}
	p := &c.pool
	if p.proposals = append(p.proposals, &unfilled{Propose: m, hash: m.Hash(), since: c.now}); len(p.proposals) > maxProposals {
		p.proposals = slices.Delete(p.proposals, 0, 1)
	}
	return c.fillProposals()
}

// fillProposals hands on the proposals whose batches have all come, parents first.
func (c *Core) fillProposals() error {
	p := &c.pool
	var errs []error
	var held ledger.Hash
	waiting := len(p.proposals)
	p.proposals = slices.DeleteFunc(p.proposals, func(u *unfilled) bool {
		if u.Height <= c.chain.committed.Height || c.chain.pending[u.hash] != nil || c.now > u.since+keepWaiting {
			return true
		}
		if u.Parent == held || slices.ContainsFunc(u.Batches, p.lacks) {
			held = u.hash
			return false
		}
		errs = append(errs, c.fill(u.Propose))
		return true
	})
	if len(p.proposals) < waiting {
		errs = append(errs, c.retryEarly())
	}
	return errors.Join(errs...)
}

func (p *pool) lacks(id BatchID) bool { return p.find(id) == nil }

func (c *Core) fill(m *Propose) error {
	batches := make([]*state.Batch, len(m.Batches))
	named := map[BatchID]bool{}
	for i, id := range m.Batches {
		if named[id] { // or a short proposal could make a block of any size
			return fmt.Errorf("block %d names a batch twice", m.Height)
		}
		batches[i], named[id] = &c.pool.find(id).Batch, true
		c.pool.order(id, c.now)
	}
	b, err := m.Fill(batches)
	if err != nil {
		return err // the block itself will be fetched
	}
	if err = c.accept(b); errors.Is(err, errEarly) {
		c.follow.keepEarly(b)
		return nil
	}
	return err
}

// tendPool drops what has had its time, and asks for the batches that are late.
func (c *Core) tendPool() {
	p := &c.pool
	p.queues = slices.DeleteFunc(p.queues, func(q *queue) bool {
		for len(q.batches) > 0 && c.now > q.batches[0].until {
			p.drop(q, 1)
		}
		return len(q.batches) == 0
	})
	if c.lead != nil {
		maps.DeleteFunc(c.lead.late, func(_ route, until time.Duration) bool { return c.now >= until })
	}
	missing := &Missing{}
	for _, u := range p.proposals {
		if u.asked || c.now < u.since+missAfter || u.Round.Leader != c.Leader() {
			continue
		}
		u.asked = true
		for _, id := range u.Batches {
			if p.lacks(id) {
				missing.Batches = append(missing.Batches, id)
			}
		}
	}
	if len(missing.Batches) > 0 {
		c.send(missing, c.Leader().Node)
	}
}

func (c *Core) onMissing(from ledger.Key, m *Missing) {
	for _, id := range m.Batches {
		if b := c.pool.find(id); b != nil {
			c.send(b.Submit, from)
			if l := c.lead; l != nil && slices.Contains(c.audience(l.charter), from) {
				l.late[route{id.Gateway.Node, from}] = c.now + carryFor
			}
		}
	}
}

// A route is the way from a gateway to an acceptor.
type route struct{ gateway, acceptor ledger.Key }

// carry passes a batch on to those that its gateway has lately been slow to reach.
func (c *Core) carry(b *pooled) {
	l := c.lead
	if len(l.late) == 0 || l.carriedUntil > c.now+carryBurst {
		return
	}
	to := slices.DeleteFunc(l.charter.Acceptors.Nodes(), func(node ledger.Key) bool {
		return c.now >= l.late[route{b.ID.Gateway.Node, node}]
	})
	l.carriedUntil = max(l.carriedUntil, c.now) + time.Duration(len(to)*b.bytes)*time.Microsecond/carryBytesEach
	c.send(b.Submit, to...)
}
