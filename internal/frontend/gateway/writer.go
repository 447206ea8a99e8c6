package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// gapHold is how long an entry waits for the ones before it, which may be on
// their way over another connection or through another gateway.
const gapHold = 250 * time.Millisecond

// A pending is an entry that has not been answered.
type pending struct {
	sequence uint64
	entry    []byte
	stream   *Stream
	index    uint64 // on its stream
	arrived  time.Time
	sentAt   time.Time // zero unless it takes room in the congestion window
}

// An arrival is an entry that has passed its checks.
type arrival struct {
	writer state.Writer
	pending
}

// A queue is one writer's entries, by sequence number. A number may be there
// more than once, even with different bytes: the log decides between them.
type queue []pending

// split returns the entries below sequence, and the rest.
func (q queue) split(sequence uint64) (below, rest queue) {
	i := sort.Search(len(q), func(i int) bool { return q[i].sequence >= sequence })
	return q[:i:i], q[i:]
}

// merge adds copies of entries to q. It works from the back, where they nearly always go.
func (q queue) merge(entries queue) queue {
	old := len(q)
	q = append(q, entries...)
	for n := len(entries); n > 0; {
		if old > 0 && q[old-1].sequence > entries[n-1].sequence {
			q[old+n-1], old = q[old-1], old-1
		} else {
			q[old+n-1], n = entries[n-1], n-1
		}
	}
	return q
}

// A writer is the entries of one writer whose sequence numbers are unused.
// It exists only while there are some.
type writer struct {
	id    state.Writer
	queue queue
	next  uint64 // what the log takes next
	sent  uint64 // entries from next up to this are on their way; never below next
	due   bool   // it is in Gateway.due

	since   time.Time     // those on their way were sent, or some were committed
	backoff time.Duration // from then until they are taken for lost
}

func (g *Gateway) onArrivals(arrivals []arrival) {
	for _, a := range arrivals {
		a.arrived = g.now
		w := g.writers[a.writer]
		if w == nil || a.sequence < w.next {
			session, err := g.sessions.Lookup(a.writer)
			if err != nil {
				g.refuse(queue{a.pending}, err)
				continue
			}
			if a.sequence < session.Next {
				g.search(a.writer, session, queue{a.pending})
				continue
			}
			w = &writer{id: a.writer, next: session.Next, sent: session.Next, backoff: firstBackoff}
			g.writers[w.id] = w
		}
		w.queue = w.queue.merge(queue{a.pending})
		g.markDue(w)
	}
}

// onBlock answers every entry whose sequence number b uses.
func (g *Gateway) onBlock(b *state.Block, commit ledger.Commit) {
	if len(g.writers) == 0 {
		return
	}
	proof, offset := newProof(b.Block, commit), uint64(0)
	proof.tree = b.Tree
	for _, run := range b.Runs {
		if w := g.writers[run.Writer]; w != nil {
			var used queue
			w.next = run.First + run.Count
			used, w.queue = w.queue.split(w.next)
			for i := range used {
				if p := &used[i]; !p.sentAt.IsZero() {
					g.congestionWindow.committed(cost(p.entry), g.now.Sub(p.sentAt), g.now)
					g.pace.progress(g.now, p.sentAt)
					p.sentAt = time.Time{}
				}
			}
			g.settle(used, b.Block, proof, offset-run.First)
			clear(used) // the rest of the queue would keep their payloads alive
			w.sent, w.since, w.backoff = max(w.sent, w.next), g.now, firstBackoff
			g.review(w)
		}
		offset += run.Count
	}
}

// settle answers entries from the block that uses their sequence numbers. An
// entry's place in the block is its sequence number plus shift, which may wrap.
func (g *Gateway) settle(entries queue, b *ledger.Block, proof *Proof, shift uint64) {
	for i := range entries {
		p := &entries[i]
		place := p.sequence + shift
		if position := b.First + ledger.Position(place); bytes.Equal(p.entry, b.Entries[place]) {
			g.answer(p, Answer{Position: position, Proof: proof})
		} else {
			g.answer(p, Answer{Err: fmt.Errorf("%w, at position %d", ErrConflict, position)})
		}
	}
}

// onSnapshotInstall takes a session table from beyond blocks that were never seen here.
func (g *Gateway) onSnapshotInstall(sessions *state.Sessions) {
	g.sessions = sessions
	for _, w := range g.writers {
		g.rewind(w)
	}
}

// rewind starts w again from its session, so that all its entries are sent again.
func (g *Gateway) rewind(w *writer) {
	for i := range w.queue {
		g.releaseWindow(&w.queue[i])
	}
	session, err := g.sessions.Lookup(w.id)
	if err != nil {
		g.refuse(w.queue, err)
		w.queue = nil
	} else {
		var used queue
		used, w.queue = w.queue.split(session.Next)
		g.search(w.id, session, used)
		clear(used)
		w.next, w.sent = session.Next, session.Next
	}
	g.review(w)
}

// releaseWindow frees the entry's room in the congestion window, if it has any.
func (g *Gateway) releaseWindow(p *pending) {
	if !p.sentAt.IsZero() {
		g.congestionWindow.used, p.sentAt = g.congestionWindow.used-cost(p.entry), time.Time{}
	}
}

// review forgets w if it has no entries, and otherwise sees that any unsent ones go.
func (g *Gateway) review(w *writer) {
	switch {
	case len(w.queue) == 0:
		delete(g.writers, w.id)
	case w.queue[len(w.queue)-1].sequence >= w.sent:
		g.markDue(w)
	}
}

func (g *Gateway) markDue(w *writer) {
	if !w.due {
		w.due, g.due = true, append(g.due, w)
	}
}

// early reports whether w is dated beyond the log as it is known here. Its
// entries are not sent, because a copy on its way could outlive their refusal.
func (g *Gateway) early(w *writer) bool {
	date, _ := w.id.Date()
	return date > g.end
}

// held returns the entries that cannot be sent yet, and the first sequence
// number that is neither here nor on its way.
func (g *Gateway) held(w *writer) (held queue, missing uint64) {
	if g.early(w) {
		return w.queue, w.next
	}
	_, held = w.queue.split(w.sent)
	for missing = w.sent; len(held) > 0 && held[0].sequence <= missing; held = held[1:] {
		missing = held[0].sequence + 1
	}
	return held, missing
}

// checkWriters resends what seems lost, and wants a barrier for what has been held too long.
func (g *Gateway) checkWriters(ctx context.Context) {
	overdue := func(p pending) bool { return g.now.Sub(p.arrived) > gapHold }
	for _, w := range g.writers {
		if w.sent > w.next && g.pace.lost(w, g.now) {
			w.backoff = min(2*w.backoff, maxBackoff)
			g.rewind(w)
		}
		g.review(w)
		if held, _ := g.held(w); !g.judging && slices.ContainsFunc(held, overdue) {
			g.judgeHeld(ctx)
		}
	}
}

// refuseHeld refuses the held entries that arrived before the given time. A
// barrier sent since then has shown that it is not this node that is behind.
func (g *Gateway) refuseHeld(before time.Time) {
	for _, w := range g.writers {
		held, missing := g.held(w)
		if len(held) == 0 {
			continue
		}
		var err error = &GapError{Next: missing}
		if _, lookup := g.sessions.Lookup(w.id); lookup != nil {
			err = lookup
		} else if g.early(w) {
			err = fmt.Errorf("%w: the writer's id is dated beyond the end of the log, at %d", ledger.ErrEntry, g.end)
		}
		kept := g.refuseIf(held, err, func(p *pending) bool { return p.arrived.Before(before) })
		w.queue = w.queue[:len(w.queue)-len(held)+len(kept)]
		g.review(w)
	}
}

// dropAbandoned frees the room that closed streams' entries take.
func (g *Gateway) dropAbandoned() {
	for _, w := range g.writers {
		w.queue = g.refuseIf(w.queue, ErrStopped, (*pending).abandoned)
		g.review(w)
	}
}

func (p *pending) abandoned() bool { return p.stream.closed.Load() }

func (g *Gateway) refuse(entries queue, err error) {
	for i := range entries {
		g.answer(&entries[i], Answer{Err: err})
	}
}

// refuseIf refuses the entries that pick chooses, and moves the rest to the front.
func (g *Gateway) refuseIf(entries queue, err error, pick func(*pending) bool) (rest queue) {
	rest = entries[:0]
	for i := range entries {
		if p := &entries[i]; pick(p) {
			g.answer(p, Answer{Err: err})
		} else {
			rest = append(rest, *p)
		}
	}
	clear(entries[len(rest):])
	return rest
}
