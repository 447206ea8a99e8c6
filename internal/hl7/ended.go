package hl7

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// A dispense or a change is refused if the hospital's own messages have ended its order. The bridge reads those as a chart does, from their digests' gists.
//
// The order's number may be placed again, and a copy of the refused message must stay out even then. A condition sees to that, since the placing fails it.
// Any other refusal is final only if the order has still ended after the refusal's note. Each copy that sees a later placing then sees the note.

const endedNote = "order-ended"

// refusedWhileEnded cannot be AE: the note may have come after the placing, and so after a copy.
var refusedWhileEnded = answer{
	status: "AR", code: codeLocked,
	text: "it was not tried, because it was refused while its order had ended: if it is for the order that was placed since, give it a new control id",
}

// statements returns the order's own, as a later lookup will have them.
func (o order) statements() []orders.Statement { return o.digest.statements(client.HashKey(o.key)) }

// needsOrderOf takes a dispense with a mark as a fact: its sender has seen how the order stands.
func (o order) needsOrderOf(s orders.Statement) bool {
	return s.NeedsItsOrder() && (o.since == nil || s.Effect != orders.Dispenses)
}

// statements returns what a digest shows of an entry with the key. One of 55d34d04 shows only the numbers that ORC-1 places and ends.
func (d *digest) statements(key client.KeyHash) (statements []orders.Statement) {
	if d.gist != nil {
		return d.gist.statements(d.code, key)
	} else if d.isOfASupply() {
		return nil
	}
	for _, c := range d.controls {
		s := orders.Statement{Effect: orders.Places, Kind: uint64(d.code), Numbers: c.numbers()}
		if c.cancels {
			s.Effect, s.Status = orders.Ends, orders.Cancelled
		}
		statements = append(statements, s)
	}
	return statements
}

var dispense = tagOf("RDS")

func (d *digest) isOfASupply() bool {
	return d.code == dispense || d.code == give || d.code == administration
}

// isMute holds of a digest of 55d34d04 that shows nothing of its message, which may thus end an order by ORC-5, or revive one.
func (d *digest) isMute() bool { return d.gist == nil && len(d.controls) == 0 && !d.isOfASupply() }

// mayEnd reports whether a message may end an order, unless a digest of 55d34d04 shows that it places others.
func (d *digest) mayEnd() bool { return d.mayEndOrder(orders.Numbers{}) }

// mayEndOrder counts any number that another message could pair with these.
func (d *digest) mayEndOrder(numbers orders.Numbers) bool {
	mayBeIt := func(c control) bool {
		return !c.placer.number().Contradicts(numbers.Placer) && !c.filler.number().Contradicts(numbers.Filler)
	}
	switch {
	case d.isOfASupply():
		return false
	case d.gist == nil:
		return d.isMute() || slices.ContainsFunc(d.controls, func(c control) bool { return c.cancels && mayBeIt(c) })
	}
	return slices.ContainsFunc(d.gist.remarks, func(r remark) bool { return storedStatuses[r.status].State() == orders.Ended && mayBeIt(r.order) })
}

var errOldDigests = errors.New("its order may have ended, and the patient's messages from before the upgrade could not be read, which may need the archive: see kestrel status")

// withGists returns the history, with digests made anew in place of those of 55d34d04, if the answer may depend on what those leave out.
// An entry that the log has discarded keeps its old one.
func (s *server) withGists(ctx context.Context, o order, h *history) (*history, error) {
	first := slices.IndexFunc(h.entries, func(e earlier) bool { return e.digest != nil && e.digest.gist == nil })
	mayEndANeed := func(e earlier) bool {
		return e.digest != nil && slices.ContainsFunc(o.needs, func(need orders.Statement) bool { return e.digest.mayEndOrder(need.Numbers) })
	}
	if first < 0 || !slices.ContainsFunc(h.entries, mayEndANeed) {
		return h, nil
	}
	from := h.entries[first].position
	options := client.LookupOptions{From: from, Origin: s.index.Hospital(), OwnWord: true}
	read, err := s.resume(ctx, s.index, o.key, options, from)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errOldDigests, err)
	case read.asOf.Position <= h.entries[len(h.entries)-1].position || read.links.Changed != h.links.Changed:
		return nil, errJudgeAgain
	}
	whole := *h
	whole.entries = slices.Clone(h.entries)
	for i, e := range whole.entries {
		if j, found := slices.BinarySearchFunc(read.entries, e.position, func(r earlier, p ledger.Position) int { return cmp.Compare(r.position, p) }); found {
			whole.entries[i].digest = read.entries[j].digest
		}
	}
	return &whole, nil
}

// endOf returns the entry that has ended an order which the message needs, or nil.
func (h *history) endOf(o order) *orders.Source {
	book, key := orders.Book{Links: h.links.Links}, client.HashKey(o.key)
	hospital, mayReviveAt := "", ledger.Position(0)
	for _, e := range h.entries {
		if e.digest != nil {
			hospital, e.key = e.origin, cmp.Or(e.key, key)
			book.Add(&orders.Source{Position: e.position, Hospital: hospital}, e.key, e.digest.statements(e.key))
			if e.digest.isMute() {
				mayReviveAt = e.position
			}
		}
	}
	end := book.Try(&orders.Source{Position: h.asOf.Position, Hospital: hospital}, key, o.statements(), o.needsOrderOf)
	if end == nil || end.Position < mayReviveAt {
		return nil
	}
	return end
}

// refuseEnded returns the refusal of a dispense or a change whose order has ended, or nil.
func (s *server) refuseEnded(ctx context.Context, o order, history *history) (*answer, error) {
	if len(o.needs) == 0 {
		return nil, nil
	}
	history, err := s.withGists(ctx, o, history)
	if err != nil {
		return nil, err
	}
	end := history.endOf(o)
	if end == nil {
		return nil, nil
	}
	text := fmt.Sprintf("an order that it dispenses or changes has ended, at position %d: place it anew, or record a dispense that has happened with a mark "+
		"and a new control id. Send the message's other orders and cancellations again without it", end.Position)
	a := answer{status: "AE", code: codeLocked, text: text, segment: placeSegment("ZKW", o.markEra(history.asOf.Era), end.Position, end.Hospital)}
	if history.asOf.Position-end.Position > ledger.Position(s.ResendWindow/2) { // a bridge whose index is shorter may have let a copy in
		a.status, a.text = "AR", "it was not tried, because "+text
		return &a, nil
	} else if o.since != nil {
		return &a, nil
	}
	notes, err := s.notes.Add(ctx, o.noteName(), history.asOf.Position, bridge.Note{Kind: endedNote})
	switch {
	case errors.Is(err, bridge.ErrNoteDiscarded):
		return &noteDiscarded, nil
	case err != nil:
		return nil, err
	case !slices.ContainsFunc(notes, func(n bridge.Note) bool { return n.Kind == endedNote && n.Position < history.asOf.Position }):
		return nil, errJudgeAgain
	}
	return &a, nil
}
