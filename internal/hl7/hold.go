package hl7

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/ledger"
)

// A batch may cancel one order and place another in its stead. If the cancellation is refused, the new order gets AR,
// and an engine resends that alone with no person looking. So a note holds the new order until the cancellation is in the log.

const (
	holdNote = "held"
	// maxAwaited bounds a note.
	maxAwaited = 64
)

// heldForCancellation cannot be AE, since the message lands once its cancellation has.
var heldForCancellation = answer{
	status: "AR", code: codeLocked,
	text: "it was not tried, because a cancellation before it in its batch is not in the log under this patient: " +
		"correct and send that one first or, if this message stands without it, give it a new control id",
}

// A hold lists the cancellations that a message waits for.
type hold []digest

func (h *hold) Code(c *ledger.Codec) {
	ledger.Each(c, (*[]digest)(h), func(d *digest) { d.Code(c) })
}

// holdReplacements notes each order of a batch that was left behind a cancellation of its patient's that is not known to be in the log.
// One that the log did not settle may yet be refused, when it is sent again alone.
func (s *server) holdReplacements(ctx context.Context, orders []order, answers []answer) error {
	var missing []missingCancellation
	for i, o := range orders {
		if answers[i].status == "AA" {
			continue
		}
		if len(missing) > 0 && answers[i].unsettled() && o.digest != nil && o.digest.places() {
			if err := s.noteHold(ctx, o, orders, missing); err != nil {
				return err
			}
		}
		if d := digestOf(o.message); d.cancels() { // an unfit message has no digest or key yet
			key, _ := o.patient(s.Authority, s.IdentifierType)
			c := missingCancellation{digest: d, key: key, patient: o.looseIDs()}
			if answers[i].status == "AE" || o.digest == nil { // an unfit one gets AR while the log is away
				c.owner = sync.OnceValues(func() (string, error) { return s.ownerOf(ctx, o.message, d) })
			}
			missing = append(missing, c)
		}
	}
	return nil
}

// A missingCancellation is one of a batch that is not known to be in the log.
type missingCancellation struct {
	digest  *digest
	key     string // empty if its PID-3 is at fault
	patient []looseID
	owner   func() (string, error) // nil unless it is refused, or unfit; see ownerOf
}

// holdOf returns those cancellations that are of an order's patient. One with no key is hers by its identifiers or, if they do not tell, if it cancels an order of hers.
// A refused one may have a wrong number too. So its identifiers tell that it is another's only if that patient has the order.
func (s *server) holdOf(ctx context.Context, o order, batch []order, missing []missingCancellation) (h hold, _ error) {
	patient := o.looseIDs()
	lookUp := sync.OnceValues(func() (*history, error) {
		ctx, cancel := s.timed(ctx)
		defer cancel()
		return s.lookup(ctx, s.index, order{key: o.key})
	})
	for _, c := range missing {
		if c.key == o.key && c.digest.id == o.digest.id { // it would wait for itself
			continue
		}
		isHers := o.isOfPatient(c.key, batch)
		isAnothers := !isHers
		if c.key == "" {
			isHers, isAnothers = compareIDs(c.patient, patient)
		}
		if !isHers && (!isAnothers || c.owner != nil) {
			history, err := lookUp()
			if err != nil {
				return nil, err
			}
			if history.links.Has(c.key) { // an unfit cancellation's chart has not been looked up
				isHers, isAnothers = true, false
			} else {
				isHers = history.placesAnyOf(c.digest)
			}
		}
		if isHers && isAnothers {
			owner, err := c.owner()
			if err != nil {
				return nil, err
			}
			history, _ := lookUp() // it has succeeded
			isHers = owner == "" || owner == o.key || history.links.Has(owner)
		}
		if isHers && len(h) < maxAwaited {
			h = append(h, *c.digest)
		}
	}
	return h, nil
}

func (s *server) noteHold(ctx context.Context, o order, batch []order, missing []missingCancellation) error {
	h, err := s.holdOf(ctx, o, batch, missing)
	if err != nil {
		return err
	}
	return s.addHold(ctx, o, h)
}

// addHold returns once the log has a note of the hold, unless that is empty.
func (s *server) addHold(ctx context.Context, o order, h hold) error {
	if len(h) == 0 {
		return nil
	}
	ctx, cancel := s.timed(ctx)
	defer cancel()
	_, err := s.notes.Add(ctx, o.noteName(), ledger.Position(s.end.Load()), bridge.Note{Kind: holdNote, Detail: ledger.Marshal(&h)})
	if errors.Is(err, bridge.ErrNoteDiscarded) { // which holds the order too
		return nil
	}
	return err
}

// isHeld reports whether the patient's history lacks a cancellation that a message's notes wait for.
func isHeld(notes []bridge.Note, history *history) bool {
	return slices.ContainsFunc(notes, func(note bridge.Note) bool {
		var h hold
		return note.Kind == holdNote && ledger.Unmarshal(note.Detail, &h) == nil &&
			slices.ContainsFunc(h, func(wanted digest) bool { return history.lacksCancellation(wanted, note.Position) })
	})
}

// lacksCancellation is false once the message has landed, corrected under its own control id,
// or once others since the hold have cancelled the same orders. The cancellation of a dose or of a child is not the order's.
func (h *history) lacksCancellation(wanted digest, heldAt ledger.Position) bool {
	return slices.ContainsFunc(wanted.controls, func(w control) bool {
		return w.cancels && !slices.ContainsFunc(h.entries, func(e earlier) bool {
			switch d := e.digest; {
			case d == nil, d.code != wanted.code && (d.code == give || d.code == administration):
				return false
			case d.id == wanted.id:
				return d.cancelsOrder(w) || d.cancels() && !w.sameOrder(w) // w may have no number
			default:
				return e.position > heldAt && slices.ContainsFunc(d.controls, func(c control) bool { return c.cancels && c.sameOrder(w) && w.namesAll(c) })
			}
		})
	})
}
