package hl7

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// A dispense or a change is refused if the hospital's own messages have ended its order. The bridge reads those as a chart does, from their digests.
//
// The order's number may be placed again, and a copy of the refused message must stay out even then. A condition sees to that, since the placing fails it.
// Any other refusal is final only if the order has still ended after the refusal's note. Each copy that sees a later placing then sees the note.

const endedNote = "order-ended"

// refusedWhileEnded cannot be AE: the note may have come after the placing, and so after a copy.
var refusedWhileEnded = answer{
	status: "AR", code: codeLocked,
	text: "it was not tried, because it was refused while its order had ended: if it is for the order that was placed since, give it a new control id",
}

// needs returns a message's dispenses and changes, but for those of orders that it places itself.
// A dispense with a mark is taken as a fact: its sender has seen how the order stands.
func (m message) needs(hasMark bool) (needs []orders.Statement) {
	var placed []orders.Numbers
	for _, g := range m.groups() {
		var s orders.Statement
		s.Effect, s.Status, _ = g.meaning()
		if s.Effect != orders.Places && (!s.NeedsItsOrder() || hasMark && s.Effect == orders.Dispenses) {
			continue
		}
		c := g.control()
		s.Numbers, s.IsChild = c.numbers(), c.child
		if s.Effect == orders.Places {
			placed = append(placed, s.Numbers)
		} else if s.Numbers.Same(s.Numbers) && !slices.ContainsFunc(placed, s.Numbers.Same) {
			needs = append(needs, s)
		}
	}
	return needs
}

// outcomes returns a [word]'s. Nodes ask that of each of their hospital's messages, so it first looks at the codes alone.
func (m message) outcomes() (outcomes []control) {
	isOutcome := func(effect orders.Effect, status orders.Status, known bool) bool {
		return known && (effect == orders.Revives || effect < orders.Ends && status.State() == orders.Ended)
	}
	hasOne := slices.ContainsFunc(m, func(segment string) bool {
		return piece(segment, "|", 0) == "ORC" &&
			isOutcome(orders.Meaning(component(piece(segment, "|", orcControl), 0), component(piece(segment, "|", orcStatus), 0)))
	})
	if !hasOne {
		return nil
	}
	groups := m.groups()
	for _, g := range groups[:min(len(groups), maxStatements)] {
		effect, status, known := g.meaning()
		c := g.control()
		if effect == orders.Places && !c.child || effect == orders.Ends { // a book takes the outcomes last, so none may be one that this overrules
			outcomes = slices.DeleteFunc(outcomes, func(o control) bool { return o.cancels == (effect == orders.Places) && c.sameOrder(o) })
		}
		if isOutcome(effect, status, known) {
			c.cancels = effect != orders.Revives
			outcomes = append(outcomes, c)
		}
	}
	return outcomes
}

// statements returns what a digest shows of its message's word on whole orders. It names no drug, and no hold.
func (d *digest) statements() (statements []orders.Statement) {
	add := func(c control, otherwise orders.Effect) {
		s := orders.Statement{Effect: otherwise, Kind: uint64(d.code), Numbers: c.numbers(), IsChild: c.child}
		if c.cancels {
			s.Effect, s.Status = orders.Ends, orders.Cancelled
		} else if otherwise == orders.Revives {
			s.Status = orders.Active
		}
		statements = append(statements, s)
	}
	switch {
	case d.code == dispense, d.code == give, d.code == administration:
	case d.word == nil:
		for _, c := range d.controls {
			add(c, orders.Places)
		}
	default:
		for _, i := range d.word.instructions {
			if i.changes {
				add(i.control, orders.Changes)
			} else {
				add(i.control, orders.Places)
			}
		}
		for _, c := range d.word.outcomes {
			add(c, orders.Revives)
		}
	}
	return statements
}

// mayHideRevival holds of a digest of 55d34d04 that shows nothing of its message, which may thus be an "unable to cancel".
func (d *digest) mayHideRevival() bool {
	return d.word == nil && len(d.controls) == 0 && d.code != dispense && d.code != give && d.code != administration
}

var dispense = tagOf("RDS")

// endOf returns the entry that has ended an order which the message needs, or nil.
func (h *history) endOf(o order) *orders.Source {
	if len(o.needs) == 0 {
		return nil
	}
	book := orders.Book{Links: h.links.Links}
	hospital, mayReviveAt := "", ledger.Position(0)
	for _, e := range h.entries {
		if e.digest != nil {
			hospital = e.origin
			book.Add(&orders.Source{Position: e.position, Hospital: hospital}, e.key, e.digest.statements())
			if e.digest.mayHideRevival() {
				mayReviveAt = e.position
			}
		}
	}
	for _, s := range o.needs {
		if end := book.EndOf(hospital, s); end != nil && end.Position >= mayReviveAt {
			return end
		}
	}
	return nil
}

// refuseEnded returns the refusal of a dispense or a change whose order has ended, or nil.
func (s *server) refuseEnded(ctx context.Context, o order, history *history) (*answer, error) {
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
