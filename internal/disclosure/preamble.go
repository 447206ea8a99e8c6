package disclosure

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A preamble is the first event of some batches. It has the era of the batch's positions, and says whether the node's own key is scoped.
// Its form is a receipt of no position for no hospital, which a keeper that knows of no preambles stores, and lists for no patient.

func (e *Event) isPreamble() bool {
	return e.Kind == Receipt && e.Hospital == "" && e.From == e.Next && !e.isCall()
}

// withPreamble puts one before the events of a chain's next batch, if that begins a run or has positions. The events are of one era.
func (r *Recorder) withPreamble(c *chain, events []Event) []Event {
	if c.id.outOfScope || c.signed > 0 && !slices.ContainsFunc(events, func(e Event) bool { return e.Kind != Lookup }) {
		return events
	}
	preamble := Event{Request: Request{Kind: Receipt, Scoped: r.config.Credentials.Scoped}}
	if len(events) > 0 {
		preamble.From, preamble.Next = ledger.Position(events[0].Era), ledger.Position(events[0].Era)
	}
	return append([]Event{preamble}, events...)
}

// preamble returns nil if the batch has none.
func (b *batch) preamble() *Event {
	if len(b.Events) > 0 && b.Events[0].isPreamble() {
		return &b.Events[0]
	}
	return nil
}

// clockSlackMillis is how far a node's clock may be behind the leader's.
const clockSlackMillis = 10 * 60 * 1000

// mayHaveGiven reports whether an entry was at its position when the batch's events took place. A recovery gives positions out again.
// Of a batch with no preamble, only the time can tell.
func (b *batch) mayHaveGiven(entry *Entry) bool {
	if preamble := b.preamble(); preamble != nil {
		return entry.Era <= uint64(preamble.From)
	}
	return entry.Era == 0 || entry.Time <= b.Time+clockSlackMillis
}
