package paxos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Payloads do not pass through the leader:
//
//	Submit   a gateway sends each batch to every acceptor (route.go), where it waits in the mempool
//	Have     each acceptor tells the leader what has come
//	Propose  the leader names batches that a majority has, so a slow gateway delays only itself
//	Missing  an acceptor that still lacks one asks the leader for it, and then the gateway
//
// Only whole blocks, checked against their headers, leave this file, so nothing in it
// bears on safety. Whatever it loses is sent again or fetched.

const (
	maxProposals = 1024 // that wait for batches

	// A batch that is this much later than its proposal is asked of the leader, so that one
	// stalled link does not stall a gateway. Second copies without limit would make busy
	// links busier, so a node passes on at most about what one busy gateway sends.
	missAfter    = 20 * time.Millisecond
	passByteTime = 16 * time.Nanosecond // 62 MB/s
	passBurst    = 100 * time.Millisecond
)

// isLearner reports whether a member takes the whole stream as it is ordered: it is
// an acceptor, is about to be, or was until just now.
func isLearner(m *state.Member) bool { return m.Acceptor || m.IsLeaver() }

// onSubmit takes a batch from its gateway, or from a seated node that passes it on.
func (c *Core) onSubmit(from ledger.Key, m *Submit) error {
	if from != m.ID.Gateway.Node && !c.seated(from) {
		return nil
	}
	detours := m.Detours
	if m = (&Submit{ID: m.ID, Batch: m.Batch}); from == m.ID.Gateway.Node {
		c.passOn(m, detours)
	}
	c.mempool.add(m, c.now)
	c.trust(m.ID)
	c.mempool.news = true
	if len(c.mempool.proposals) == 0 {
		return nil
	}
	return c.fillProposals()
}

// sayHave tells the leader of the batches that are not yet ordered.
func (c *Core) sayHave() {
	p := &c.mempool
	if !p.news || c.now < p.sayAt {
		return
	}
	have := &Have{}
	for _, q := range p.queues {
		if q.newest() > q.ordered {
			have.Batches = append(have.Batches, BatchID{q.gateway, q.newest()})
		}
	}
	p.news = false
	if len(have.Batches) > 0 && c.Leader() != (ledger.Seat{}) {
		p.sayAt = c.now + c.view.pace/havesPerBlock
		c.send(have, c.Leader().Node)
	}
}

// onHave works out, at the leader, how many of each gateway's batches have reached a majority.
func (c *Core) onHave(from ledger.Key, m *Have) {
	if c.lead == nil {
		return
	}
	acceptors := c.lead.charter.Acceptors
	if _, ok := acceptors.SeatOf(from); !ok {
		return
	}
	numbers := make([]uint64, len(acceptors))
	for _, id := range m.Batches {
		q := c.mempool.queue(id.Gateway.Node)
		if q == nil && c.membership().Member(id.Gateway.Node) != nil {
			q = c.mempool.open(id.Gateway) // the batch itself is about to come
		}
		if q == nil || q.gateway != id.Gateway {
			continue
		}
		q.have[from] = max(q.have[from], id.Number)
		for i, seat := range acceptors {
			numbers[i] = q.have[seat.Node]
		}
		slices.Sort(numbers)
		q.disseminated = max(q.disseminated, numbers[len(numbers)-acceptors.Majority()])
	}
}

// onPropose takes the leader's next proposal. A newcomer is sent them before it
// has a seat, so that it can vote from the first block of its round.
func (c *Core) onPropose(from ledger.Key, m *Propose) error {
	if from != m.Round.Leader.Node {
		return fmt.Errorf("block %d comes from a node that does not lead its round", m.Height)
	}
	c.compareProposal(&m.Proposal)
	if m.Charter != nil {
		c.compareYields(m.Charter)
		if err := c.chain.learn(c.Lineage.Named([]*ledger.Charter{m.Charter}, &m.Proposal)...); err != nil && !errors.Is(err, ledger.ErrUnknownCharter) {
			return err
		}
		c.noteOpened(m.Round, m.Charter)
	}
	c.hearLeader(m.Round, true)
	if c.congested {
		return nil // it catches up when the disk has
	}
	p := &c.mempool
	p.proposals = append(p.proposals, &unfilled{Propose: m, hash: m.Hash(), since: c.now, askAt: c.now + missAfter})
	if len(p.proposals) > maxProposals {
		p.proposals = slices.Delete(p.proposals, 0, 1)
	}
	return c.fillProposals()
}

// fillProposals hands on the proposals whose batches have all come, parents first.
func (c *Core) fillProposals() error {
	p := &c.mempool
	var errs []error
	var held ledger.Hash // the last proposal that must go on waiting; so must its child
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

// fill puts a block together from its proposal and its batches, and accepts it.
func (c *Core) fill(m *Propose) error {
	batches := make([]*state.Batch, len(m.Batches))
	named := map[BatchID]bool{}
	for i, id := range m.Batches {
		if named[id] { // or a short proposal could make a block of any size
			return fmt.Errorf("block %d names a batch twice", m.Height)
		}
		batches[i], named[id] = &c.mempool.find(id).Batch, true
		c.mempool.order(id, c.now)
	}
	b, err := m.Fill(batches)
	if err != nil {
		return err // the block itself will be fetched
	}
	c.noteIfLone(b, m.Batches)
	if err = c.accept(b); errors.Is(err, errEarly) {
		c.follow.keepEarly(b)
		return nil
	}
	return err
}

// tendMempool drops the batches that have expired, and asks the leader for those that are late.
func (c *Core) tendMempool() {
	p := &c.mempool
	p.queues = slices.DeleteFunc(p.queues, func(q *queue) bool {
		for len(q.batches) > 0 && c.now > q.batches[0].until {
			p.drop(q, 1)
		}
		q.age(c.now)
		p.news = p.news || q.newest() > q.ordered // in case it was lost, or the leader is new
		return len(q.batches) == 0
	})
	c.askMissing()
}

// askMissing asks the leader once for each batch that is late. If the batch has been overtaken and
// still does not come, it is lost and not merely queued, and its gateway is asked until it does.
func (c *Core) askMissing() {
	p, late := &c.mempool, &Missing{}
	for _, u := range p.proposals {
		if c.now < u.askAt || c.now > u.since+keepOrdered || u.Round.Leader != c.Leader() {
			continue
		}
		for _, id := range u.Batches {
			switch q := p.queue(id.Gateway.Node); {
			case !p.lacks(id):
			case !u.asked:
				late.Batches = append(late.Batches, id)
			case q != nil && q.newest() > id.Number:
				c.send(&Missing{[]BatchID{id}}, id.Gateway.Node)
			}
		}
		u.asked, u.askAt = true, c.now+retryEvery
	}
	if len(late.Batches) > 0 {
		c.send(late, c.Leader().Node)
	}
}

// onMissing passes on the batches that an acceptor lacks, as far as the allowance for that goes.
func (c *Core) onMissing(from ledger.Key, m *Missing) {
	p := &c.mempool
	for _, id := range m.Batches {
		if b := p.find(id); b != nil && p.passedUntil < c.now+passBurst {
			p.passedUntil = max(p.passedUntil, c.now) + time.Duration(b.bytes)*passByteTime
			c.send(b.Submit, from)
		}
	}
}
