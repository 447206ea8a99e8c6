package fhir

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"example.com/kestrel/internal/bridge"
)

// The log finds an Idempotency-Key only in one patient's chart. So before a write is appended, a note claims its key for its patient.
// The first claim binds all of the hospital's bridges.

var errKeyReused = problemf(http.StatusConflict, "duplicate", "a request for another patient had the same Idempotency-Key: give this one its own")

// claimKey fails unless the change's Idempotency-Key, if it has one, is now its patient's.
func (s *server) claimKey(ctx context.Context, ch *change, c *chart) error {
	if ch.idempotencyKey == "" || ch.hasClaim {
		return nil
	}
	patient := sha256.Sum256(fmt.Appendf(nil, "%q %q", ch.idempotencyKey, ch.key))
	owns, err := s.notes().Claim(ctx, "FHIR Idempotency-Key "+ch.idempotencyKey, patient[:], c.asOf.Position)
	switch {
	case errors.Is(err, bridge.ErrNoteDiscarded): // a change that has been refused keeps its answer
		return cmp.Or(s.checkNotes(ctx, ch, c, true), err)
	case err != nil:
		return err
	case !owns:
		return errKeyReused
	}
	ch.hasClaim = true
	return nil
}
