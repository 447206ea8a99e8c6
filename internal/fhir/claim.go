package fhir

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"example.com/kestrel/internal/bridge"
)

// The log finds an Idempotency-Key only in one patient's chart. So before a write is appended, a note claims its key for its patient.
// The first claim binds all of the hospital's bridges.

const claimNote = "claim"

var errKeyReused = problemf(http.StatusConflict, "duplicate", "a request for another patient had the same Idempotency-Key: give this one its own")

// claimKey fails unless the change's Idempotency-Key, if it has one, is now its patient's.
func (s *server) claimKey(ctx context.Context, ch *change, c *chart) error {
	if ch.idempotencyKey == "" || ch.hasClaim {
		return nil
	}
	notes := s.notes()
	err := ch.claimIn(ctx, notes, c)
	if !errors.Is(err, bridge.ErrNoteDiscarded) {
		return err
	}
	// The discarded claim may be this change's own. So it claims again, unless it has been refused, and no later claim can refuse it.
	if err := s.checkNotes(ctx, ch, c, true); err != nil {
		return err
	}
	notes.PassDiscarded = true
	if err := ch.claimIn(ctx, notes, c); !errors.Is(err, errKeyReused) {
		return err
	}
	return bridge.ErrNoteDiscarded
}

func (ch *change) claimIn(ctx context.Context, notes bridge.Notes, c *chart) error {
	patient := sha256.Sum256(fmt.Appendf(nil, "%q %q", ch.idempotencyKey, ch.key))
	first, err := notes.First(ctx, "FHIR Idempotency-Key "+ch.idempotencyKey, c.asOf.Position, bridge.Note{Kind: claimNote, Detail: patient[:]})
	if err != nil {
		return err
	} else if !bytes.Equal(first.Detail, patient[:]) {
		return errKeyReused
	}
	ch.hasClaim = true
	return nil
}
