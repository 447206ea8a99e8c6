package hl7

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A digest has no proof. So before the bridge tells a sender that a message is in the log already, it reads that one entry with its receipt.

var (
	errFalseDigest = errors.New("the index of this hospital's node is wrong: stop that node, and delete its keys-digests folder")
	errUnconfirmed = errors.New("this seems to be a resend, and its first copy could not be read, which may need the archive: see kestrel status")
)

// confirm fails unless the log shows that the entry at a position is a copy of the order.
func (s *server) confirm(ctx context.Context, o order, position ledger.Position) error {
	e, err := s.entryAt(ctx, position)
	switch {
	case errors.As(err, new(*client.GoneError)):
		return fmt.Errorf("%w: this seems to be a resend of position %d, which the log has discarded, so a person must settle it", client.ErrIncomplete, position)
	case err != nil:
		return fmt.Errorf("%w: %w", errUnconfirmed, err)
	case e.Origin != s.index.Hospital() || e.Key != o.key || !split(string(e.Payload)).same(o.message):
		return fmt.Errorf("%w: it has the message at position %d", errFalseDigest, position)
	}
	return nil
}

var errNotOwed = fmt.Errorf("%w: the bridge's key is not given that entry", client.ErrUnavailable)

func (s *server) readEntry(ctx context.Context, position ledger.Position) (*client.Entry, error) {
	for e, err := range s.Client.Read(ctx, client.Query{From: position, Before: position + 1, Follow: true}) { // the node may be behind
		return &e, err
	}
	if s.scoped && ctx.Err() == nil {
		return nil, errNotOwed
	}
	return nil, client.ErrUnavailable
}
