package maker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// A pack is cut once it passes packBytes, counted as [cost] does. So it is well within a pack's bounds and a request's.
	packBytes = 512 << 10
	// While packs are on their way, the next waits its turn unless it is full, for each costs the acceptors a signature check
	// and some messages. The pace is packsInFlight in the time that an answer usually takes, within bounds.
	packsInFlight   = 4
	minPackInterval = 5 * time.Millisecond
	maxPackInterval = 24 * time.Millisecond
	packBurst       = 2
	// voidPause keeps a maker whose packs are all void from signing as fast as it can.
	voidPause = 25 * time.Millisecond

	// packLife is how many blocks may list a pack. It is half the window, so that neither
	// a home nor a maker that is somewhat behind makes a pack void.
	packLife = ledger.PackWindow / 2
)

// A flight is a pack on its way.
type flight struct {
	*ledger.Pack
	tree     ledger.Tree
	entries  []*entry
	cost     int
	signedAt time.Time

	home   *home // nil while it waits for one
	sentAt time.Time
}

// makePacks hashes and signs outside the lock.
func (m *Maker) makePacks(ctx context.Context) {
	paced := time.NewTimer(0)
	defer paced.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.work:
		case <-paced.C:
		}
		f, header, wait := m.nextFlight()
		if wait > 0 {
			paced.Reset(wait)
		}
		if f != nil {
			m.sign(f, header)
		}
	}
}

func (m *Maker) mayPack() bool {
	return len(m.due) > 0 && m.window.hasRoom() && slices.ContainsFunc(m.homes, func(h *home) bool { return h.session != nil })
}

// nextFlight takes the entries for a pack, or says how long it is too early to.
func (m *Maker) nextFlight() (_ *flight, _ ledger.PackHeader, wait time.Duration) {
	m.lock()
	defer m.mu.Unlock()
	if !m.mayPack() {
		return nil, ledger.PackHeader{}, 0
	}
	if wait := m.nextPack.Sub(m.now); wait > 0 && (len(m.flights) > 0 || m.voids > 1) {
		return nil, ledger.PackHeader{}, wait
	}
	f, packInterval := &flight{signedAt: m.now}, min(max(m.usualWait/packsInFlight, minPackInterval), maxPackInterval)
	limit := min(packBytes, m.window.bytes/2)
	for len(m.due) > 0 && f.cost < limit {
		w := m.due[0]
		m.due[0], m.due, w.due = nil, m.due[1:], false
		for !w.returned && len(w.waiting) > 0 && f.cost < limit {
			e := w.pop()
			e.signings, e.gap, w.out = e.signings+1, 0, w.out+1
			f.entries, f.cost = append(f.entries, e), f.cost+cost(e.encoded)
		}
		m.review(w) // a writer that was cut short goes to the back, so that all get their turn
	}
	m.handOver()
	if len(m.due) > 0 {
		poke(m.work)
	}
	if len(f.entries) == 0 {
		return nil, ledger.PackHeader{}, 0
	}
	if earliest := m.now.Add(-(packBurst - 1) * packInterval); m.nextPack.Before(earliest) || len(m.flights) == 0 {
		m.nextPack = earliest
	}
	if len(m.due) == 0 {
		m.nextPack = m.nextPack.Add(packInterval)
	}
	m.window.send(f.cost, m.now)
	m.number++
	m.meter.packs.Add(1)
	return f, ledger.PackHeader{
		Signer: m.config.Signer, Era: m.head.Round.Generation.Era(), Run: m.run, Number: m.number, Last: m.head.Height + packLife,
	}, 0
}

func (m *Maker) sign(f *flight, header ledger.PackHeader) {
	encoded := make([][]byte, len(f.entries))
	for i, e := range f.entries {
		encoded[i] = e.encoded
	}
	var err error
	if f.Pack, f.tree, err = pack.Make(m.config.Log, m.config.Key, header, encoded, m.config.Advance); err != nil {
		panic("maker: entries that passed their checks make no pack: " + err.Error())
	}
	if m.config.Made != nil {
		m.config.Made(f.Pack)
	}
	m.lock()
	defer m.unlock()
	m.flights = append(m.flights, f)
}

// land takes the pack with the given number off its way, or returns nil.
func (m *Maker) land(number uint64) *flight {
	i := slices.IndexFunc(m.flights, func(f *flight) bool { return f.Number == number })
	if i < 0 {
		return nil
	}
	f := m.flights[i]
	m.flights = slices.Delete(m.flights, i, i+1)
	for _, e := range f.entries {
		e.writer.out--
	}
	if i == 0 {
		m.silence.progress(m.now, m.now.Sub(f.sentAt))
	}
	return f
}

// onListed answers the entries of a pack from the block that lists the pack.
func (m *Maker) onListed(listed *Listed) {
	if !slices.ContainsFunc(m.flights, func(f *flight) bool { return f.PackHeader == listed.Pack.PackHeader }) {
		return
	}
	f := m.land(listed.Pack.Number)
	m.window.committed(f.cost, m.now.Sub(f.sentAt), m.now)
	m.voids, m.trouble, m.usualWait = 0, nil, m.usualWait+(m.now.Sub(f.sentAt)-m.usualWait)/16
	m.silence.rationUsed = max(0, m.silence.rationUsed-f.cost/rationShare)
	skips := listed.Pack.Skips
	for i, e := range f.entries {
		for len(skips) > 0 && skips[0].Index+skips[0].Count <= uint64(i) {
			skips = skips[1:]
		}
		if len(skips) > 0 && skips[0].Index <= uint64(i) && !skips[0].Reason.Final() {
			m.onSkipped(f, e, &skips[0])
			continue
		}
		e.writer.next = max(e.writer.next, e.sequence+1)
		m.answer(e, Answer{Listed: listed, PackIndex: uint64(i), Path: f.tree.Path(i)})
	}
	m.reviewWriters(f)
}

// onSkipped deals with an entry that a block has passed over without using its sequence number.
func (m *Maker) onSkipped(f *flight, e *entry, skip *ledger.Skip) {
	switch w := e.writer; {
	case skip.Reason == ledger.Resent:
		w.next, e.height = max(w.next, e.sequence+1), ledger.Height(skip.Detail)
		m.untraced = append(m.untraced, e)
	case skip.Reason == ledger.OutOfTurn:
		w.next, e.gap, e.overdue = max(w.next, skip.Detail), skip.Detail, f.signedAt.Sub(e.arrived) > gapHold
		w.giveBack(e)
	case e.signings > 1 && skip.Reason == ledger.Expired: // the earlier pack may have been listed
		m.answer(e, Answer{Err: ErrUntraceable})
	case skip.Reason == ledger.Expired:
		m.answer(e, Answer{Err: ErrExpired})
	default:
		m.answer(e, Answer{Err: fmt.Errorf("%w: the writer's id is dated beyond the end of the log", ledger.ErrEntry)})
	}
}

// onVoid has the entries of a pack signed again. The home may be wrong, and the pack listed after all: they are then skipped as resent.
func (m *Maker) onVoid(from *home, number uint64) {
	if !slices.ContainsFunc(m.flights, func(f *flight) bool { return f.Number == number && f.home == from }) {
		return
	}
	f := m.land(number)
	m.window.used -= f.cost
	m.meter.void.Add(1)
	if f.Last > m.head.Height {
		m.blame(from, errVoid)
	}
	if m.voids++; m.voids > 1 {
		m.nextPack = m.now.Add(voidPause)
	}
	for _, e := range f.entries {
		e.writer.giveBack(e)
	}
	m.reviewWriters(f)
}

func (m *Maker) reviewWriters(f *flight) {
	for i, e := range f.entries {
		if i == 0 || e.writer != f.entries[i-1].writer {
			m.review(e.writer)
		}
	}
}
