package fhir

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
)

// Some refusals rest on no entry of the patient, or on one that may soon leave the index.
// Each is put in a [bridge.Note], which every copy of its request heeds.

const refusedNote = "refused"

var (
	// errJudgeAgain has a change judged afresh, as a lost race does.
	errJudgeAgain = fmt.Errorf("%w: the log has moved on", client.ErrConditionFailed)
	errMarkBeyond = conditionFailed("If-Match is beyond the end of the log, or was so when this request was first sent")
	errWasRefused = problemf(http.StatusConflict, "duplicate", "the same request has been refused, for its Idempotency-Key or for an earlier resource")
)

// noteName is the same for every resend.
func (ch *change) noteName() string {
	return fmt.Sprintf("FHIR %q %x %v %v", []string{ch.kind, ch.key, ch.id, ch.senderID, ch.idempotencyKey, ch.query}, ch.sum, ch.ifVersion, ch.ifChart)
}

// makeFinal returns a change's error once no copy can land, if the error is a refusal.
func (s *server) makeFinal(ctx context.Context, ch *change, c *chart, refusal error) error {
	p, isProblem := errors.AsType[*problem](refusal)
	switch {
	case !isProblem || c == nil:
	case errors.Is(refusal, errMarkBeyond):
		notes, err := s.notes().Add(ctx, ch.noteName(), c.asOf.Position, bridge.Note{Kind: bridge.MarkBeyond})
		if err != nil {
			return err
		} else if !bridge.RefusesMark(notes, ch.ifChart.Position) {
			return errJudgeAgain
		}
	case errors.Is(refusal, errKeyReused), (p.status == http.StatusConflict || p.code == codeMultipleMatches) && c.hasOlderThan(s.ResendWindow/2):
		recent := bridge.Notes{Log: s.log, Window: s.ResendWindow / 2} // an older note may be about to leave the index too
		if _, err := recent.Add(ctx, ch.noteName(), c.asOf.Position, bridge.Note{Kind: refusedNote}); err != nil && !errors.Is(err, bridge.ErrNoteDiscarded) {
			return err
		}
	}
	if isProblem && c != nil && c.links.Linked() && ch.mayOutlastUndo(p) {
		final, err := s.notes().NoteRefusalWhileLinked(ctx, s.log, ch.noteName(), ch.key, c.asOf.Position, c.links.Changed)
		if err != nil {
			return err
		} else if !final {
			return errJudgeAgain
		}
	}
	return refusal
}

// mayOutlastUndo reports whether a refusal may rest on a linked key's entry, which an undo would take away.
// A condition needs no such care, since the undo fails it. A flaw rests on no entry, and a later link may excuse it.
func (ch *change) mayOutlastUndo(p *problem) bool {
	isFlaw := slices.ContainsFunc(ch.flaws, func(f flaw) bool { return errors.Is(p, f.refusal) })
	return p.status < http.StatusInternalServerError && p.status != http.StatusForbidden && ch.ifChart == nil && ch.ifVersion == nil && !isFlaw
}

// admit turns away a change that its patient's chart would let in, if anything else keeps it out.
// A cached chart may lack the change's first copy, so it leads to no such answer.
func (s *server) admit(ctx context.Context, ch *change, c *chart, v verdict, cached bool) error {
	err := s.heedNotes(ctx, ch, c, cached)
	if err == nil {
		err = s.checkIsWithinReach(ctx, ch, c, v)
	}
	if err == nil {
		err = s.claimKey(ctx, ch, c)
	}
	if cached && (errors.As(err, new(*problem)) || errors.Is(err, bridge.ErrNoteDiscarded)) {
		return errJudgeAgain
	}
	return err
}

func (s *server) heedNotes(ctx context.Context, ch *change, c *chart, cached bool) error {
	claimMayBeGone := ch.idempotencyKey != "" && uint64(c.asOf.Position) > s.ResendWindow
	if c.completeFrom == 0 && c.links.Changed == 0 && !claimMayBeGone && (ch.ifChart == nil || ch.ifChart.Position == 0) {
		return nil
	}
	return s.checkNotes(ctx, ch, c, cached)
}

func (s *server) checkNotes(ctx context.Context, ch *change, c *chart, fresh bool) error {
	notes, err := s.notes().Of(ctx, ch.noteName(), c.asOf.Position, fresh)
	switch {
	case err != nil:
		return err
	case ch.ifChart != nil && bridge.RefusesMark(notes, ch.ifChart.Position):
		err = errMarkBeyond
	case bridge.HasKind(notes, refusedNote):
		err = errWasRefused
	case bridge.HasKind(notes, bridge.RefusedWhileLinked):
		err = unsettled("it was refused while its patient was linked to another: if it still stands, send it with a new Idempotency-Key")
	}
	return err
}

func (s *server) notes() bridge.Notes { return bridge.Notes{Log: s.log, Window: s.ResendWindow} }

func (c *chart) hasOlderThan(entries uint64) bool {
	return len(c.entries) > 0 && uint64(c.asOf.Position-c.entries[0].position) >= entries
}
