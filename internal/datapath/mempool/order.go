package mempool

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// A maker's packs may come through several homes, and overtake each other. The leader waits this long for
	// a missing one, since passing it by makes it void, and its writers' later entries must then be sent again.
	overtakeFor = 400 * time.Millisecond

	// maxOfferedBytes bounds one home's offers. Each counts for at least leastOfferBytes.
	maxOfferedBytes = 32 << 20
	leastOfferBytes = 2 << 10

	// A block takes no further pack beyond these.
	fullBlockBytes  = state.MaxBlockBytes - ledger.MaxPackBytes
	fullInlineBytes = 256 << 10

	firstShareBytes = 256 << 10

	intakeSweeps = 10 // over about this many, a home's intake is an average
)

type orderer struct {
	queues  []*queue
	turn    int
	offered map[ledger.Hash]*offer
	homes   map[ledger.Key]*intake
	pending pendingRuns
}

// A queue is the offers of one maker's run, by number.
type queue struct {
	signer ledger.Key
	run    uint64
	offers []*offer
}

type offer struct {
	*ledger.Pack
	id      ledger.Hash
	summary *pack.Summary
	queue   *queue
	home    *intake
	until   time.Duration

	available   bool // in the present round
	availableAt time.Duration
}

// An intake is what one home has offered.
type intake struct {
	waiting int // bytes of offers
	recent  int // bytes of packs, fading over intakeSweeps
	at      time.Duration
}

func (o *offer) weight() int { return max(len(o.Summary)+len(o.Body), leastOfferBytes) }

// OnOffer takes a seated home's offer. Nothing in it is believed until a majority holds the pack, or
// the body is here and sound. So a false offer of a maker's number does not stand in the true one's way.
func (m *Mempool) OnOffer(from ledger.Key, message *Offer) error {
	if m.homes[from] == nil {
		m.homes[from] = new(intake)
	}
	home := m.homes[from]
	for i := range message.Packs {
		p := &message.Packs[i]
		o := &offer{Pack: p, id: p.ID(), summary: message.summaries[i], home: home, until: m.now + forgetAfter}
		if known := m.offered[o.id]; known != nil && (known.Body != nil || p.Body == nil) {
			known.until = o.until
			continue
		}
		if home.waiting >= maxOfferedBytes || m.void(&p.PackHeader) {
			continue
		}
		if p.Body != nil {
			if err := pack.Check(m.lineage, p); err != nil {
				return err
			}
		}
		m.withdraw(o.id) // it was offered without the body that it now has
		m.enqueue(o)
	}
	return nil
}

func (m *Mempool) enqueue(o *offer) {
	i := slices.IndexFunc(m.queues, func(q *queue) bool { return q.run == o.Run && q.signer == o.Signer.Key })
	if i < 0 {
		i, m.queues = len(m.queues), append(m.queues, &queue{signer: o.Signer.Key, run: o.Run})
	}
	q := m.queues[i]
	at := len(q.offers)
	for at > 0 && q.offers[at-1].Number > o.Number {
		at--
	}
	o.queue, q.offers, m.offered[o.id] = q, slices.Insert(q.offers, at, o), o
	o.home.waiting, o.home.recent, o.home.at = o.home.waiting+o.weight(), o.home.recent+int(o.Bytes), m.now
}

func (m *Mempool) withdraw(id ledger.Hash) {
	if o := m.offered[id]; o != nil {
		delete(m.offered, id)
		i := slices.Index(o.queue.offers, o)
		o.queue.offers, o.home.waiting = slices.Delete(o.queue.offers, i, i+1), o.home.waiting-o.weight()
	}
}

// next returns the queue's pack that may be listed now, if there is one, given the state that it would follow.
func (m *Mempool) next(q *queue, s *state.State) *offer {
	if len(q.offers) == 0 || m.pending.full(q.offers[0].Signer.Hospital, m.height, m.now) {
		return nil
	}
	listed, first := s.Makers.Listed(&q.offers[0].PackHeader), true
	for _, o := range q.offers {
		if o.Number <= listed {
			continue // it is in a pending block
		}
		if !o.available && (o.Body != nil || m.onMajority(o.id, m.view.Acceptors)) {
			o.available, o.availableAt = true, m.now
		}
		if !o.available {
			first = false
			continue
		}
		// A run that has been idle is forgotten, and then any number may be its next.
		if o.Number == listed+1 || listed == 0 && first || m.now >= o.availableAt+overtakeFor {
			return o
		}
		break
	}
	return nil
}

// Waiting reports whether the leader has a pack to list, given the state after its last proposal.
func (m *Mempool) Waiting(s *state.State) bool {
	return slices.ContainsFunc(m.queues, func(q *queue) bool { return m.next(q, s) != nil })
}

// Fill lists the packs that are waiting in the leader's next block, and moves s past them. Each hospital's first
// firstShareBytes go in first, since one key can be any number of makers. Then the makers take turns.
func (m *Mempool) Fill(s *state.State, b *state.Block) {
	bytes, inline, taken := 0, 0, map[string]uint64{}
	for _, share := range []uint64{firstShareBytes, state.MaxBlockBytes} {
		for idle := 0; idle < len(m.queues) && bytes < fullBlockBytes && inline < fullInlineBytes && len(b.Packs) < state.MaxBlockPacks; idle++ {
			m.turn = (m.turn + 1) % len(m.queues)
			o := m.next(m.queues[m.turn], s)
			if o == nil || taken[o.Signer.Hospital]+o.Bytes > share {
				continue
			}
			// If the block is lost, or the pack is too far ahead, its home offers it again.
			m.withdraw(o.id)
			if idle = -1; s.List(b, o.Pack, o.summary) == nil {
				bytes, inline = bytes+int(o.Bytes), inline+len(o.Body)
				taken[o.Signer.Hospital] += o.Bytes
				m.pending.add(o.Signer.Hospital, len(o.summary.Runs), b.Height, m.now)
			}
		}
	}
}

// Intake returns about how many bytes a second a home has lately offered this node, and how long ago it last did.
func (m *Mempool) Intake(home ledger.Key) (rate int, idle time.Duration) {
	if in := m.homes[home]; in != nil {
		return in.recent * int(time.Second/sweepEvery) / intakeSweeps, m.now - in.at
	}
	return 0, forgetAfter
}

func (m *Mempool) sweepOffers() {
	for id, o := range m.offered {
		if m.now > o.until || m.void(&o.PackHeader) {
			m.withdraw(id)
		}
	}
	m.queues = slices.DeleteFunc(m.queues, func(q *queue) bool { return len(q.offers) == 0 })
	for node, in := range m.homes {
		if in.recent -= in.recent / intakeSweeps; in.waiting == 0 && m.now > in.at+forgetAfter {
			delete(m.homes, node)
		}
	}
}
