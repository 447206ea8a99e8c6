package fhir

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	if ch.idempotencyKey == "" {
		return nil
	}
	patient := sha256.Sum256(fmt.Appendf(nil, "%q %q", ch.idempotencyKey, ch.key))
	if ch.claim == nil {
		first, err := s.notes().First(ctx, "FHIR Idempotency-Key "+ch.idempotencyKey, c.asOf.Position, bridge.Note{Kind: claimNote, Detail: patient[:]})
		if err != nil {
			return err
		}
		ch.claim = &first
	}
	if !bytes.Equal(ch.claim.Detail, patient[:]) {
		return errKeyReused
	}
	return nil
}
