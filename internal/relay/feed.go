package relay

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	pollFor   = 500 * time.Millisecond // how long an ask waits for its blocks
	childLife = 4 * time.Second        // after its last ask

	spanBytes  = 8 << 20   // about the most in one span
	wholeBytes = 128 << 10 // a smaller span is not worth a second round trip
	partBytes  = 64 << 10
	readBytes  = 1 << 20 // of a stripe at a time

	// A child further behind than this skips, and backfills at leisure.
	maxBehindBlocks = 1 << 13

	maxAsks        = 4 * maxSpans // in progress, from one node
	maxReadsAtOnce = MaxChildren

	// Every node copies the roster for each block that changes it, so newcomers go in together.
	admitEvery = 100 * time.Millisecond
)

// A feeder is a node's side of its dealings with its children.
type feeder struct {
	reading chan struct{} // a token for each parcel being made
	answers sync.WaitGroup

	feeding  sync.Mutex
	closed   bool
	children map[ledger.Key]child
	askers   map[ledger.Key]*asker
	cards    map[ledger.Key]state.Card // to be admitted
}

type child struct {
	rank int // its place in the roster
	seen time.Time
}

// An asker has asks in progress. They are read for one at a time, so that one
// which needs the disk does not hold up those that need only the latest blocks.
type asker struct {
	asks int
	turn chan struct{}
}

func newFeeder() feeder {
	return feeder{
		reading:  make(chan struct{}, maxReadsAtOnce),
		children: map[ledger.Key]child{}, askers: map[ledger.Key]*asker{}, cards: map[ledger.Key]state.Card{},
	}
}

// Children lists the replicas that this node feeds.
func (f *feeder) Children() []ledger.Key {
	f.feeding.Lock()
	defer f.feeding.Unlock()
	f.forgetChildren()
	return slices.Collect(maps.Keys(f.children))
}

func (f *feeder) forgetChildren() {
	maps.DeleteFunc(f.children, func(_ ledger.Key, c child) bool { return time.Since(c.seen) > childLife })
}

// adopt reports whether there is room for the child. An earlier replica displaces
// a later one, which has more nodes to turn to.
func (f *feeder) adopt(key ledger.Key, roster *state.Roster) bool {
	c, known := f.children[key]
	if !known {
		if c.rank = roster.Index(key); c.rank < 0 {
			c.rank = len(roster.Members) // this node may be the one that is behind
		}
		if f.forgetChildren(); len(f.children) >= MaxChildren {
			last := slices.MaxFunc(slices.Collect(maps.Keys(f.children)), func(a, b ledger.Key) int { return f.children[a].rank - f.children[b].rank })
			if f.children[last].rank <= c.rank {
				return false
			}
			delete(f.children, last)
		}
	}
	f.children[key] = child{c.rank, time.Now()}
	return true
}

func (f *feeder) stopFeeding() {
	f.feeding.Lock()
	f.closed = true
	f.feeding.Unlock()
	f.answers.Wait()
}

func (r *Relay) onAsk(from ledger.Key, a *ask) error {
	if a.Card != nil && a.Card.Enrolment.Key != from {
		return fmt.Errorf("%v shows the card of another", from)
	}
	v := r.view.Load()
	if v.Roster.Released(from) || v.Roster.IsRevoked(from) {
		return nil
	}
	if len(a.Heard) > 0 {
		r.census.note(from, a.Heard, a.ID != 0)
	}
	r.feeding.Lock()
	defer r.feeding.Unlock()
	if a.Card != nil && v.Leader == v.Seat {
		r.admit(*a.Card)
	}
	by := r.askers[from]
	if by == nil {
		by = &asker{turn: make(chan struct{}, 1)}
	}
	if a.ID == 0 || r.closed || by.asks >= maxAsks {
		return nil
	}
	refused := r.config.Card.GatewayOnly || v.Released() || a.Card == nil && !r.adopt(from, v.Roster)
	if !refused {
		r.config.Wake()
	}
	r.askers[from], by.asks = by, by.asks+1
	r.answers.Go(func() {
		r.answer(from, by.turn, a, refused)
		r.feeding.Lock()
		defer r.feeding.Unlock()
		by.asks--
		if by.asks == 0 {
			delete(r.askers, from)
		}
	})
	return nil
}

// admit hands the card to the core, with any others that come within admitEvery.
// The caller must hold r.feeding.
func (r *Relay) admit(card state.Card) {
	if len(r.cards) == 0 {
		time.AfterFunc(admitEvery, func() {
			r.feeding.Lock()
			defer r.feeding.Unlock()
			r.config.Admit(slices.Collect(maps.Values(r.cards)))
			clear(r.cards)
		})
	}
	r.cards[card.Enrolment.Key] = card
}

func (r *Relay) answer(to ledger.Key, turn chan struct{}, a *ask, refused bool) {
	v, p := r.view.Load(), &parcel{ID: a.ID, Refused: refused}
	if last := max(a.From, a.Through); !refused && a.From > 0 {
		if v = r.await(last); v.Committed.Height >= last {
			turn <- struct{}{}
			r.reading <- struct{}{}
			defer func() { _, _ = <-r.reading, <-turn }()
			v = r.view.Load()
			if a.Through > 0 {
				r.stripeParcel(p, a)
			} else {
				r.spanParcel(p, a, v)
			}
		}
	}
	p.Committed, p.Leader, p.HealthyThrough = v.Committed.Height, v.Leader, v.HealthyThrough
	if a.Card != nil || a.Known != v.Committed.Round {
		p.Acceptors = Contacts(v.Roster)
	}
	if a.Card != nil {
		p.Admitted = v.Roster.Has(*a.Card)
	}
	if a.Through == 0 || len(p.Blocks) == 0 {
		r.config.Send(to, p.frame())
		return
	}
	// A stripe goes a few blocks at a time, so that the child can tell a thin link from a dead parent.
	for rest := p.Blocks; len(rest) > 0; p.Acceptors = nil {
		n := 0
		for bytes := 0; n < len(rest) && bytes < partBytes; n++ {
			bytes += ledger.Size(rest[n])
		}
		p.Blocks, rest = rest[:n], rest[n:]
		r.config.SendStripe(to, p.frame())
	}
}

// await returns the view once the height is committed, or it is time to answer anyway.
func (r *Relay) await(height ledger.Height) *view {
	timer := time.NewTimer(pollFor)
	defer timer.Stop()
	v := r.view.Load()
	for ; v.Committed.Height < height; v = r.view.Load() {
		select {
		case <-v.moved:
		case <-timer.C:
			return r.view.Load()
		case <-r.stopped:
			return v
		}
	}
	return v
}

// spanParcel names the next span, and puts in its blocks too if it is small.
func (r *Relay) spanParcel(p *parcel, a *ask, v *view) {
	var span *ledger.Span
	maxBytes := int(min(a.MaxBytes, spanBytes))
	canSkip := v.Snapshot != nil && v.Snapshot.Height > a.From
	if !canSkip || a.Card == nil && v.Committed.Height-a.From <= maxBehindBlocks {
		span, _ = r.config.Read(a.From, maxBytes)
	}
	if span == nil && canSkip && !r.config.Differs(a.From-1, a.After) { // a skip must not cross a fork
		span, _ = r.config.Read(v.Snapshot.Height, maxBytes)
		p.Snapshot = v.Snapshot
	}
	if span == nil {
		p.Snapshot, p.Refused = nil, true
		return
	}
	p.Commit, p.Charters = span.Commit(0), r.config.Lineage.Path(span.Blocks[len(span.Blocks)-1].Charter, a.Known)
	if ledger.Size(span) <= wholeBytes {
		for _, b := range span.Blocks {
			p.Blocks = append(p.Blocks, &state.Block{Block: b})
		}
	}
}

// stripeParcel puts in what the disk has of it. A child that gets too little turns elsewhere.
func (r *Relay) stripeParcel(p *parcel, a *ask) {
	// Spans end at certificates, and this node's are not the guide's.
	for from, bytes := a.From, 0; from <= a.Through && bytes < 2*spanBytes; {
		span, err := r.config.Read(from, readBytes)
		if err != nil {
			return
		}
		for _, b := range span.Blocks {
			if b.Height <= a.Through {
				p.Blocks, bytes = append(p.Blocks, &state.Block{Block: b}), bytes+ledger.Size(b)
			}
		}
		from = span.Certificate.Tip.Height + 1
	}
}
