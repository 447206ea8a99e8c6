package hl7

import (
	"context"
	"slices"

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
	text: "it was not tried, because a cancellation before it in its batch is not in the log: " +
		"correct and send that one first or, if this message stands without it, give it a new control id",
}

// A hold lists the cancellations that a message waits for.
type hold []digest

func (h *hold) Code(c *ledger.Codec) {
	ledger.Each(c, (*[]digest)(h), func(d *digest) { d.Code(c) })
}

// holdReplacements notes each order of a batch that was left behind a cancellation of its patient's, if the batch has met a refusal.
func (s *server) holdReplacements(ctx context.Context, orders []order, answers []answer) error {
	if !slices.ContainsFunc(answers, func(a answer) bool { return a.status == "AE" || a.code == codeLocked }) {
		return nil
	}
	awaited := map[string]hold{} // by patient
	for i, o := range orders {
		if answers[i].status == "AA" {
			continue
		}
		if h := awaited[o.key]; len(h) > 0 && answers[i].unsettled() && o.digest != nil && o.digest.places() {
			if err := s.noteHold(ctx, o, h); err != nil {
				return err
			}
		}
		d := digestOf(o.message) // an unfit message has none yet, and may have no key
		for _, key := range o.possibleKeys() {
			if d.cancels() && (o.key == "" || o.key == key) && len(awaited[key]) < maxAwaited {
				awaited[key] = append(awaited[key], *d)
			}
		}
	}
	return nil
}

func (s *server) noteHold(ctx context.Context, o order, h hold) error {
	ctx, cancel := s.timed(ctx)
	defer cancel()
	_, err := s.notes.Add(ctx, o.noteName(), ledger.Position(s.end.Load()), bridge.Note{Kind: holdNote, Detail: ledger.Marshal(&h)})
	return err
}

// isHeld reports whether the patient's history lacks a cancellation that a message's notes wait for.
func isHeld(notes []bridge.Note, history *history) bool {
	return slices.ContainsFunc(notes, func(note bridge.Note) bool {
		var h hold
		return note.Kind == holdNote && ledger.Unmarshal(note.Detail, &h) == nil && slices.ContainsFunc(h, history.lacksCancellation)
	})
}

// lacksCancellation is false once the message has landed, corrected under its own control id, or once others have cancelled the same orders.
func (h *history) lacksCancellation(wanted digest) bool {
	cancelled := make([]bool, len(wanted.controls))
	for _, e := range h.entries {
		if e.digest == nil {
			continue
		}
		corrected := e.digest.id == wanted.id && e.digest.cancels()
		for i, w := range wanted.controls {
			for _, c := range e.digest.controls {
				if c.sameOrder(w) {
					cancelled[i] = c.cancels
				}
			}
			cancelled[i] = cancelled[i] || corrected && (e.digest.cancelsOrder(w) || !w.sameOrder(w)) // w may have no number
		}
	}
	for i, w := range wanted.controls {
		if w.cancels && !cancelled[i] {
			return true
		}
	}
	return false
}
