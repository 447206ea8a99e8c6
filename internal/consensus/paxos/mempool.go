package paxos

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	maxMempoolBytes = 256 << 20
	maxQueueBatches = 1 << 14                // over ten times what a gateway sends in keepWaiting
	keepWaiting     = 3 * time.Second        // by then a batch's gateway has sent its entries again
	keepOrdered     = 300 * time.Millisecond // so that an ordered batch can be passed to acceptors that lack it

	// A batch may overtake an earlier one, on another connection or by another route. The leader waits
	// this long for the earlier one, since the writers of one that it passes by must send everything again.
	overtakeFor = 250 * time.Millisecond

	intakeChores = 50 // over about this many, a gateway's intake is an average
)

// A mempool holds the batches that gateways have sent, and the proposals that wait for some.
// dissemination.go has the messages that fill it.
type mempool struct {
	queues    []*queue
	turn      int
	bytes     int
	proposals []*unfilled

	news        bool // for the leader
	sayAt       time.Duration
	passedUntil time.Duration // how far the allowance for passing batches on is used
	warmed      int           // bytes; see warmsUp
}

// A queue is one gateway's batches, by number. Each gateway has its own, so
// that a flood from one neither delays nor crowds out the others.
type queue struct {
	gateway ledger.Seat
	batches []pooled
	bytes   int
	recent  int           // bytes on the wire, fading over intakeChores
	wroteAt time.Duration // when a batch with entries last came
	ordered uint64        // a block has named this number, or passed it by

	// At the leader: the newest number that each acceptor has, and that a majority has.
	have         map[ledger.Key]uint64
	disseminated uint64
	trusted      uint64 // may be ordered before that: see quiet.go
	overdue      uint64 // this number has waited overtakeFor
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
	askAt time.Duration // for the batches that it lacks
	asked bool
}

func (p *mempool) queue(gateway ledger.Key) *queue {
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

func (p *mempool) find(id BatchID) *pooled {
	if q := p.queue(id.Gateway.Node); q != nil && q.gateway == id.Gateway {
		if i, found := q.search(id.Number); found {
			return &q.batches[i]
		}
	}
	return nil
}

// open returns the gateway's queue, afresh if the gateway has restarted.
func (p *mempool) open(gateway ledger.Seat) *queue {
	q := p.queue(gateway.Node)
	if q == nil {
		q = &queue{}
		p.queues = append(p.queues, q)
	}
	if q.gateway != gateway || q.have == nil {
		p.drop(q, len(q.batches))
		*q = queue{gateway: gateway, have: map[ledger.Key]uint64{}}
	}
	return q
}

func (p *mempool) add(m *Submit, now time.Duration) {
	q := p.open(m.ID.Gateway)
	i, found := q.search(m.ID.Number)
	if found || len(q.batches) >= maxQueueBatches {
		return
	}
	q.recent += ledger.Size(m)
	if len(m.Batch.Appends) > 0 {
		q.wroteAt = now
	}
	bytes := ledger.Size(&m.ID) + m.Batch.Bytes()
	q.batches = slices.Insert(q.batches, i, pooled{m, bytes, now + keepWaiting})
	for q.bytes, p.bytes = q.bytes+bytes, p.bytes+bytes; p.bytes > maxMempoolBytes; {
		p.drop(slices.MaxFunc(p.queues, func(a, b *queue) int { return cmp.Compare(a.bytes, b.bytes) }), 1)
	}
}

// drop drops the queue's oldest batches.
func (p *mempool) drop(q *queue, n int) {
	for _, b := range q.batches[:n] {
		q.bytes, p.bytes = q.bytes-b.bytes, p.bytes-b.bytes
	}
	clear(q.batches[:n])
	q.batches = q.batches[n:]
}

// order notes that a block names the batch, which the mempool must hold.
func (p *mempool) order(id BatchID, now time.Duration) {
	q := p.queue(id.Gateway.Node)
	for i, _ := q.search(id.Number); i >= 0 && q.batches[i].until > now+keepOrdered; i-- {
		q.batches[i].until = now + keepOrdered
	}
	q.ordered = max(q.ordered, id.Number)
}

// newest returns the number of the queue's last batch, or 0.
func (q *queue) newest() uint64 {
	if len(q.batches) == 0 {
		return 0
	}
	return q.batches[len(q.batches)-1].ID.Number
}

// waiting reports whether the next batch may be ordered.
func (q *queue) waiting() bool {
	allowed := max(q.disseminated, q.trusted)
	if min(allowed, q.newest()) <= q.ordered {
		return false
	}
	i, _ := q.search(q.ordered + 1)
	next := q.batches[i].ID.Number
	return next <= allowed && (next == q.ordered+1 || q.ordered == 0 || next == q.overdue)
}

// age is the queue's chore.
func (q *queue) age(now time.Duration) {
	q.recent -= q.recent / intakeChores
	if i, _ := q.search(q.ordered + 1); i < len(q.batches) && now > q.batches[i].until-keepWaiting+overtakeFor {
		q.overdue = q.batches[i].ID.Number
	}
}

// intake returns how many bytes a second a gateway has lately sent.
func (p *mempool) intake(gateway ledger.Key) int {
	if q := p.queue(gateway); q != nil {
		return q.recent * int(time.Second/choreEvery) / intakeChores
	}
	return 0
}

// hasWritten reports whether entries have come from a gateway since the given time.
func (p *mempool) hasWritten(gateway ledger.Key, since time.Duration) bool {
	q := p.queue(gateway)
	return q != nil && q.wroteAt > since
}

func (p *mempool) waiting() bool { return slices.ContainsFunc(p.queues, (*queue).waiting) }

// next orders a waiting batch of the gateway whose turn it is, if there is one.
func (p *mempool) next(now time.Duration) *pooled {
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

func (p *mempool) lacks(id BatchID) bool { return p.find(id) == nil }

// assumeDisseminated lets a new leader order what it holds without waiting a round trip to be told.
func (p *mempool) assumeDisseminated() {
	for _, q := range p.queues {
		q.disseminated = q.newest()
	}
}
