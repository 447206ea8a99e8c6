package gateway

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/consensus/state"
)

const (
	// maxBatchBytes keeps a batch well within a block.
	maxBatchBytes = state.MaxBatchBytes / 4
	// Batches go at once, until more than batchBurst have gone faster than the pace. From then on they
	// grow instead. The pace is batchesInFlight in the time that one takes to be committed, within bounds.
	batchesInFlight  = 5
	minBatchInterval = 2500 * time.Microsecond
	maxBatchInterval = 7 * time.Millisecond
	batchBurst       = 8

	// What seems lost is sent again after firstBackoff, doubling up to maxBackoff.
	firstBackoff = 300 * time.Millisecond
	maxBackoff   = 2 * time.Second
)

// A pace decides when batches go, and when they are taken for lost.
type pace struct {
	nextBatch  time.Time
	progressed time.Time     // when an entry from here was last committed
	took       time.Duration // and how long it had been on its way
	newest     time.Time     // when the latest of those was sent
}

func (p *pace) progress(now, sent time.Time) {
	p.progressed, p.took = now, now.Sub(sent)
	if sent.After(p.newest) {
		p.newest = sent
	}
}

// lost reports whether to send w's entries again. Age alone will not do: a long
// queue in the mempools would be answered with a second copy of itself. But the
// queue is in order, so they are lost if later entries have overtaken them, or
// if nothing is moving at all.
func (p *pace) lost(w *writer, now time.Time) bool {
	stalled := now.Sub(p.progressed) > max(w.backoff, min(3*p.took, 2*maxBackoff))
	return now.Sub(w.since) > w.backoff && (p.newest.After(w.since) || stalled)
}

// resendAll sends everything again, as if for the first time.
func (g *Gateway) resendAll() {
	for _, w := range g.writers {
		w.backoff = firstBackoff
		g.rewind(w)
	}
}

// flush sends all that can be sent, or says how long it is too early to.
func (g *Gateway) flush() (wait time.Duration) {
	if len(g.due) == 0 || !g.congestionWindow.hasRoom() {
		return 0
	}
	if wait := g.pace.nextBatch.Sub(g.now); wait > 0 {
		return wait
	}
	b := batcher{submit: g.submit, congestionWindow: &g.congestionWindow, entries: make([][]byte, 0, len(g.due))}
	// A writer that the congestion window cuts short goes to the back, so that all get their turn.
	for len(g.due) > 0 && g.congestionWindow.hasRoom() {
		w := g.due[0]
		g.due[0], g.due, w.due = nil, g.due[1:], false
		if len(w.queue) > 0 && !g.early(w) && !b.addUnsent(w, g.now) {
			g.markDue(w)
		}
	}
	b.send()
	return 0
}

func (g *Gateway) submit(batch *state.Batch) {
	if earliest := g.now.Add(-batchBurst * minBatchInterval); g.pace.nextBatch.Before(earliest) {
		g.pace.nextBatch = earliest
	}
	g.pace.nextBatch = g.pace.nextBatch.Add(min(max(g.pace.took/batchesInFlight, minBatchInterval), maxBatchInterval))
	g.config.Wake()
	g.config.Submit(batch)
}

// A batcher cuts entries into batches.
type batcher struct {
	submit           func(*state.Batch)
	congestionWindow *congestionWindow
	batch            state.Batch
	bytes            int
	entries          [][]byte // shared by the appends, to save an allocation each
}

// addUnsent adds w's unsent entries as far as the first gap, one of each
// number. It reports whether the congestion window had room for them all.
func (b *batcher) addUnsent(w *writer, now time.Time) bool {
	if w.sent == w.next {
		w.since = now
	}
	_, unsent := w.queue.split(w.sent)
	for i := 0; i < len(unsent) && unsent[i].sequence <= w.sent; i++ {
		if p := &unsent[i]; p.sequence == w.sent {
			if !b.congestionWindow.hasRoom() {
				return false
			}
			b.add(w.id, p)
			b.congestionWindow.send(cost(p.entry), now)
			w.sent, p.sentAt = w.sent+1, now
		}
	}
	return true
}

func (b *batcher) add(w state.Writer, p *pending) {
	if b.bytes+cost(p.entry) > maxBatchBytes {
		b.send()
	}
	if n := len(b.batch.Appends); n == 0 || b.batch.Appends[n-1].Writer != w {
		b.batch.Appends = append(b.batch.Appends, state.Appends{Writer: w, First: p.sequence})
	}
	b.bytes += cost(p.entry)
	b.entries = append(b.entries, p.entry)
	last, end := &b.batch.Appends[len(b.batch.Appends)-1], len(b.entries)
	last.Entries = b.entries[end-len(last.Entries)-1 : end : end]
}

func (b *batcher) send() {
	if batch := b.batch; len(batch.Appends) > 0 {
		// An origin's entries are packed together if they are neighbours.
		slices.SortStableFunc(batch.Appends, func(a, b state.Appends) int { return strings.Compare(a.Writer.Origin, b.Writer.Origin) })
		b.submit(&batch)
	}
	b.batch, b.bytes = state.Batch{}, 0
}
