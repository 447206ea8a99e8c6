package mllp

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

var inboundTypes = []string{"RDE", "RDS", "ORM"}

// An order is a message that is fit for the log.
type order struct {
	message
	payload []byte
	key     string
	since   *ledger.Mark // the sender's condition, if any
}

// take answers one frame. After an error, the message may or may not be in the log.
func (s *server) take(ctx context.Context, m message, payload []byte) (answer, error) {
	if !slices.Contains(inboundTypes, m.code()) {
		return refuse(codeType, "MSH-9 must be RDE, RDS or ORM"), nil
	} else if m.header(mshControlID) == "" {
		return refuse(codeMissing, "MSH-10 has no control id"), nil
	}
	key, err := m.patient(s.Authority)
	if err != nil {
		return refuse(codeMissing, "%v", err), nil
	}
	since, err := m.condition()
	if err != nil {
		return refuse(codeDataType, "%v", err), nil
	}
	if s.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.Timeout)
		defer cancel()
	}
	turn := s.turn(key)
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return answer{}, client.ErrUnavailable
	}
	for {
		a, err := s.attempt(ctx, order{m, payload, key, since})
		if !errors.Is(err, client.ErrConditionFailed) && !errors.Is(err, client.ErrExpired) {
			return a, err
		}
	}
}

// attempt looks for the order among its patient's entries, and appends it only if those are still all that there are.
// Every copy of a message is appended in this way. So the first copy to take a position fails the condition of each
// copy whose lookup missed it, even one that a dead bridge left in flight.
func (s *server) attempt(ctx context.Context, o order) (answer, error) {
	end := s.end.Load()
	window := ledger.Position(end - min(end, s.ResendWindow))
	from := window
	if o.since != nil {
		from = min(from, o.since.Position)
	}
	history, err := s.Client.Lookup(ctx, o.key, client.LookupOptions{Fresh: true, From: from})
	if err != nil {
		return answer{}, err
	}
	s.end.Store(uint64(history.AsOf.Position))
	if a, decided := o.judge(history, s.Client.Hospital()); decided {
		return a, nil
	}
	if known := uint64(history.AsOf.Position - history.CompleteFrom); history.CompleteFrom > 0 && known < s.ResendWindow {
		return answer{}, fmt.Errorf("%w: a resend can be recognised only in the last %d entries, which is less than the bridge's resend window", client.ErrIncomplete, known)
	}
	var writer *client.Writer
	select {
	case writer = <-s.writers:
	default:
		if writer, err = s.Client.NewWriter(ctx); err != nil {
			return answer{}, err
		}
	}
	receipt, err := writer.AppendIf(ctx, o.key, history.AsOf, o.payload)
	if err == nil || errors.Is(err, client.ErrConditionFailed) { // any other error stops the writer
		s.writers <- writer
	}
	if err != nil {
		return answer{}, err
	}
	return accept("appended", history.AsOf.Era, receipt.Position, s.Client.Hospital()), nil
}

// judge answers an order that is in the history already, or whose condition the history fails.
func (o order) judge(history *client.History, hospital string) (_ answer, decided bool) {
	era := history.AsOf.Era
	var clash *client.Entry
	for i, e := range history.Entries {
		switch earlier, err := parse(e.Payload); {
		case err != nil || earlier.id() != o.id():
		case earlier.same(o.message):
			return accept("already appended", era, e.Position, e.Origin), true
		case e.Origin == hospital: // another hospital must not be able to use up this one's control ids
			clash = &history.Entries[i]
		}
	}
	switch {
	case clash != nil:
		return refuse(codeDuplicate, "the sender used this control id for a different message, at position %d", clash.Position), true
	case o.since == nil:
		return answer{}, false
	case o.since.Era != era || o.since.Position > history.AsOf.Position:
		return refuse(codeLocked, "the condition failed: ZKC-1 is beyond the end of the log, or of another era"), true
	}
	for _, e := range history.Entries {
		if e.Position >= o.since.Position {
			a := refuse(codeLocked, "the condition failed: the entry at position %d, from %s, came first", e.Position, e.Origin)
			a.segment = placeSegment("ZKW", era, e.Position, e.Origin)
			return a, true
		}
	}
	if o.since.Position < history.CompleteFrom {
		return refuse(codeLocked, "the condition failed: ZKC-1 is too old to judge"), true
	}
	return answer{}, false
}

func accept(how string, era uint64, position ledger.Position, origin string) answer {
	return answer{status: "AA", text: fmt.Sprintf("%s at position %d", how, position), segment: placeSegment("ZKR", era, position, origin)}
}
