package hl7

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
)

// Some decisions rest on no entry of the patient. Each is put in a [bridge.Note], which every copy of its message heeds.

// errJudgeAgain has an order judged afresh, as a lost race does.
var errJudgeAgain = fmt.Errorf("%w: the log has moved on", client.ErrConditionFailed)

var markBeyond = refuse(codeLocked, "the condition failed: ZKC-1 is beyond the end of the log, or was so when this message was first sent")

var noteDiscarded = answer{
	status: "AR", code: codeLocked,
	text: "it was once refused or held for a cancellation, and the log has discarded the note of that: if it still stands, give it a new control id",
}

// noteName is the same for every resend.
func (o order) noteName() string { return "HL7 " + string(o.digest.text[:]) }

// refuseMark makes the refusal of a mark beyond the log's end hold once the log has passed that mark.
func (s *server) refuseMark(ctx context.Context, o order, history *history) (answer, error) {
	notes, err := s.notes.Add(ctx, o.noteName(), history.asOf.Position, bridge.Note{Kind: bridge.MarkBeyond})
	if errors.Is(err, bridge.ErrNoteDiscarded) {
		return noteDiscarded, nil
	} else if err != nil {
		return answer{}, err
	} else if !bridge.RefusesMark(notes, o.since.Position) {
		return answer{}, errJudgeAgain
	}
	return markBeyond, nil
}

// heedNotes answers an order that its patient's entries would let in, if anything else keeps it out.
// The history is nil if the chart stands in for a lookup.
func (s *server) heedNotes(ctx context.Context, o order, known *chart, history *history) (*answer, error) {
	mayHaveEnded := known.cancelled && len(o.needs) > 0
	if !known.everLinked && !mayHaveEnded && !o.digest.places() && (o.since == nil || o.since.Position == 0) {
		return nil, nil
	}
	notes, err := s.notes.Of(ctx, o.noteName(), known.mark.Position, history == nil)
	switch {
	case errors.Is(err, bridge.ErrNoteDiscarded) && history == nil:
		return nil, errJudgeAgain
	case errors.Is(err, bridge.ErrNoteDiscarded):
		return &noteDiscarded, nil
	case err != nil || len(notes) == 0:
		return nil, err
	case history == nil:
		return nil, errJudgeAgain
	case o.since != nil && bridge.RefusesMark(notes, o.since.Position):
		return &markBeyond, nil
	case isHeld(notes, history):
		return &heldForCancellation, nil
	case bridge.HasKind(notes, endedNote):
		return &refusedWhileEnded, nil
	case bridge.HasKind(notes, bridge.RefusedWhileLinked):
		return &refusedWhileLinked, nil
	}
	return nil, nil
}
