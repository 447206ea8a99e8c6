package hl7

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A digest has no proof. So before the bridge tells a sender that a message is in the log already, it reads that one entry with its receipt.
// Only if no node can show the entry in good time, as when the archive is away, does the word of the hospital's own node stand alone.

const (
	confirmWithin = time.Second
	// After an entry could not be read, no other is waited for during this time. A sender may be repeating thousands.
	unreadFor = 10 * time.Second
)

var errFalseDigest = errors.New("the index of this hospital's node is wrong: stop that node, and delete its keys-digests folder")

// confirm fails if the log shows that the entry at a position is not a copy of the order.
func (s *server) confirm(ctx context.Context, o order, position ledger.Position) error {
	if at := s.unreadAt.Load(); at != nil && time.Since(*at) < unreadFor {
		return nil
	}
	reading, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	e, err := s.entryAt(reading, position)
	switch {
	case err == nil && e.Origin == s.index.Hospital() && e.Key == o.key && split(string(e.Payload)).same(o.message):
		return nil
	case err == nil:
		return fmt.Errorf("%w: it has the message at position %d", errFalseDigest, position)
	case ctx.Err() != nil, stopsBridge(err):
		return err
	}
	s.Logger.Warn("a resend's first copy cannot be read now, and is taken on the word of this hospital's node", "position", position)
	s.unreadAt.Store(new(time.Now()))
	return nil
}

func (s *server) readEntry(ctx context.Context, position ledger.Position) (*ledger.Entry, error) {
	for e, err := range s.Client.Read(ctx, client.Query{From: position, Before: position + 1}) {
		return &e.Entry, err
	}
	return nil, client.ErrUnavailable
}
