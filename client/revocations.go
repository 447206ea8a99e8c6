package client

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// NoteRevocation writes to a folder this operator's signed note that the log has accepted its revocation of a key.
// A recovery that is given the note keeps the key revoked, even if it gives up that block.
// [Client.Revoke] writes one to [Profile.KeptDir] by itself, so call this only for a copy elsewhere, such as at the registrar's.
func (c *Client) NoteRevocation(dir string, key ledger.Key) error {
	if err := c.operator.maySign(); err != nil {
		return err
	}
	return c.operator.note(dir, key)
}

func (c *operator) note(dir string, key ledger.Key) error {
	lineage := c.verifier.lineage
	return kept.SignRevocation(lineage.ID(), c.credentials.OperatorEnrolment(), c.credentials.PrivateKey, key, lineage.Latest()).Save(dir)
}

// RepeatRevocations revokes again each key of which this operator has a note from an earlier era, and returns those keys.
// A recovery that had no note may have given up the revocation. With no such note it changes nothing.
func (c *Client) RepeatRevocations(ctx context.Context) (repeated []ledger.Key, _ error) {
	if c.operator.keptDir == "" || c.operator.maySign() != nil {
		return nil, nil
	}
	notes, failed := kept.ReadRevocations(c.operator.keptDir)
	if len(notes) == 0 {
		return nil, failed
	}
	if _, err := c.End(ctx, true); err != nil && !errors.Is(err, ErrNewEra) { // so that the client knows the log's era
		return nil, errors.Join(failed, err)
	}
	lineage := c.verifier.lineage
	for _, note := range notes {
		if note.Operator.Key != c.credentials.Key || note.Era >= lineage.Latest() {
			continue
		}
		err := note.CheckSignature(lineage.ID(), c.credentials.PrivateKey)
		if err == nil {
			_, err = c.Revoke(ctx, note.Key)
		}
		if err != nil {
			failed = errors.Join(failed, fmt.Errorf("the key %x: %w", note.Key[:], err))
		} else {
			repeated = append(repeated, note.Key)
		}
	}
	return repeated, failed
}
