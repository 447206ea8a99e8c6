package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A pharmacy's check is a fresh lookup and then an append on the condition that the patient's entries are unchanged.
// If another check came first, it is made again, so each visit adds exactly one entry.
//
// Each entry ends with its index: how many entries its lookup gave. So a patient's entries must be numbered 0, 1, 2 and so on,
// whoever wrote them. A lookup that left out the last entry leads to a repeated index, which the next lookup shows, and so does the balance.

const (
	// maxChecks bounds those in progress. Later ones wait their turn, and the wait counts.
	maxChecks = 4096
	// A check that lost, or whose lookup met a passing error, waits for up to this long.
	checkBackoff = 20 * time.Millisecond

	indexBytes = 8
)

// A pharmacy makes the checks of one load.
type pharmacy struct {
	load     *Load
	plan     *visitPlan
	counters map[int]*counter // by the plan's hospitals, for those that this load plays
	meter    meter

	mu      sync.Mutex
	totals  CheckTotals
	lookups [visitKinds]histogram
}

// A counter is where one hospital's pharmacy asks and writes.
type counter struct {
	connection
	hospital int

	mu     sync.Mutex // keeps the writer's sequence numbers in step with the checker's
	writer writer
	source *source
}

// newPharmacy gives each client a counter. A Share has one counter, among those of several hospitals.
func (l *Load) newPharmacy(ctx context.Context) (*pharmacy, error) {
	p := &pharmacy{load: l, counters: map[int]*counter{}}
	seed, first, shares := uint64(rand.Uint32()), 0, make([]float64, l.config.Clients)
	for hospital := range Hospitals {
		shares[hospital%len(shares)] += 1 / float64(hospital+1)
	}
	clients := l.connections[:l.config.Clients]
	if s := l.config.Share; s != nil {
		clients = clients[:1]
		seed, first, shares = uint64(s.Start.Unix()), s.Hospital, nil
		for hospital := range s.Hospitals {
			shares = append(shares, ShareOf(hospital, s.Hospitals))
		}
	}
	p.plan = newVisitPlan(seed, shares, l.config.Stay)
	for i, c := range clients {
		name, send, err := c.newWriter(ctx)
		if err != nil {
			return nil, err
		}
		track := l.checker.track(name)
		track.aside = true
		p.counters[first+i] = &counter{connection: c, hospital: first + i, writer: writer{track, send}, source: newSource(l.config.Payload)}
	}
	return p, nil
}

// run makes each check when it is due, open loop like the appends. It returns when all have ended.
func (p *pharmacy) run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	turns := make(chan struct{}, maxChecks)
	for due := range schedule(rand.New(rand.NewPCG(p.plan.seed, 2)), p.load.config.Checks, p.load.config.Duration) {
		v := p.plan.next(due)
		at := p.counters[v.hospital]
		if at == nil {
			continue
		} else if !p.load.awaitDue(ctx, due) {
			return
		}
		p.meter.offer(due)
		turns <- struct{}{}
		checks.Go(func() {
			if err := p.check(ctx, at, v, due); err == nil {
				p.meter.ack(due, p.load.Elapsed())
			} else if ctx.Err() == nil {
				p.load.fail(fmt.Errorf("the check of %s failed: %w", p.plan.key(v.patient), err))
			}
			<-turns
		})
	}
}

// check returns nil once the visit's entry has its receipt.
func (p *pharmacy) check(ctx context.Context, at *counter, v visit, due time.Duration) error {
	key := p.plan.key(v.patient)
	var winner *ledger.Position
	for first := true; ctx.Err() == nil; time.Sleep(rand.N(checkBackoff)) {
		h, err := p.lookUp(ctx, at, v.patient, winner)
		if client.Retryable(err) && ctx.Err() == nil {
			p.count(func(t *CheckTotals) { t.Retries++ })
			continue
		} else if err != nil {
			return err
		}
		if first {
			first = false
			p.count(func(t *CheckTotals) {
				p.lookups[v.kind].add(p.load.Elapsed()-due, 1)
				t.Entries += uint64(len(h.Entries))
			})
		}
		index := len(h.Entries)
		position, err := p.dispense(ctx, at, key, h.AsOf, index)
		if err == nil {
			p.count(func(t *CheckTotals) {
				*grown(&v.patient.acked, index) = position + 1
				t.Balance += weigh(v.patient.number, uint64(index)) - weigh(v.patient.number, v.nth)
			})
			return nil
		}
		refusal, refused := errors.AsType[*client.ConditionError](err)
		if !refused || !lost(err) {
			return err
		}
		position, _ = refusal.Winner()
		winner = &position
		if position < h.AsOf.Position {
			p.wrong("an append on %s lost to position %d, which is before its mark %v", key, position, h.AsOf)
		}
		p.count(func(t *CheckTotals) { t.Conflicts++ })
	}
	return ctx.Err()
}

// lookUp makes and judges one fresh lookup. The winner, if any, is the entry that the visit's last append lost to.
func (p *pharmacy) lookUp(ctx context.Context, at *counter, of *patient, winner *ledger.Position) (*client.History, error) {
	key, checker := p.plan.key(of), p.load.checker
	p.mu.Lock()
	known := append([]ledger.Position(nil), of.acked...)
	p.mu.Unlock()
	acked := checker.acked.get()
	h, err := at.Lookup(ctx, key, client.LookupOptions{Fresh: true, User: "pharmacist", Purpose: "dispensing"})
	if err != nil {
		return nil, err
	} else if h.CompleteFrom > 0 {
		return nil, fmt.Errorf("%w: it is known only from position %d; the log must keep entries for longer than --stay", client.ErrIncomplete, h.CompleteFrom)
	}
	checker.fresh(acked, h.AsOf.Position)
	if fault := faultOf(h, key, known, winner); fault != "" {
		p.wrong("a lookup of %s, as of %v, %s", key, h.AsOf, fault)
		return nil, errors.New("its lookup was wrong")
	}
	return h, nil
}

// faultOf says what is wrong with a history, given the ends of the entries that had been acknowledged before it was asked for.
func faultOf(h *client.History, key string, known []ledger.Position, winner *ledger.Position) string {
	if len(h.Entries) < len(known) {
		return fmt.Sprintf("gave %d entries, though %d had been acknowledged", len(h.Entries), len(known))
	}
	for i, e := range h.Entries {
		switch {
		case e.Key != key || e.Position >= h.AsOf.Position || i > 0 && e.Position <= h.Entries[i-1].Position:
			return fmt.Sprintf("gave position %d, which does not belong there", e.Position)
		case indexOf(&e) != uint64(i):
			return fmt.Sprintf("gave %d entries before position %d, whose writer had been given %d", i, e.Position, indexOf(&e))
		case i < len(known) && known[i] != 0 && known[i] != e.Position+1:
			return fmt.Sprintf("gave position %d in place of %d", e.Position, known[i]-1)
		case winner != nil && e.Position == *winner:
			winner = nil
		}
	}
	if winner != nil {
		return fmt.Sprintf("lacked position %d, which an append had lost to", *winner)
	}
	return ""
}

// indexOf returns the index that a pharmacy's entry ends with.
func indexOf(e *client.Entry) uint64 {
	var index [indexBytes]byte
	copy(index[:], e.Payload[max(0, len(e.Payload)-indexBytes):])
	return binary.BigEndian.Uint64(index[:])
}

// weigh hashes a patient's number and an index. If each patient's entries have the indexes of that patient's visits, in any order,
// the weights of the two add up to the same, over all machines.
func weigh(patient, index uint64) uint64 { return rand.NewPCG(patient, index).Uint64() }

// dispense makes the conditional append. The load's reader checks it as it does any other.
func (p *pharmacy) dispense(ctx context.Context, at *counter, key string, since ledger.Mark, index int) (ledger.Position, error) {
	checker, w := p.load.checker, at.writer
	var position ledger.Position
	answered := make(chan error, 1)
	at.mu.Lock()
	_, payload := at.source.next(nil, at.hospital, time.Now())
	payload = binary.BigEndian.AppendUint64(payload, uint64(index))
	sequence := checker.sending(w.track, key, payload)
	err := w.send(ctx, key, &since, payload, func(receipt *ledger.Receipt, err error) {
		if err == nil {
			position = receipt.Position
			checker.ack(w.track, sequence, position)
		} else if lost(err) {
			checker.lost(w.track, sequence)
		}
		answered <- err
	})
	if err != nil {
		checker.unsent(w.track)
		answered <- err
	}
	at.mu.Unlock()
	select {
	case err := <-answered:
		return position, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (p *pharmacy) count(change func(*CheckTotals)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.totals)
}

func (p *pharmacy) wrong(format string, args ...any) {
	p.load.checker.find(&p.load.checker.verdict.Wrong, format, args...)
}
