package hl7

import (
	"context"
	"errors"
	"math"
	"regexp"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/ledger"
)

// PID-3 may have expired numbers beside the present one. If one of them has entries, the patient has two charts, and the message is a merge.
// An append cannot be conditional on a second key. So a note records that the numbers had no entry, and each copy of the message
// is taken only if that note came before their first.

const (
	unusedNote = "expired-unused"
	maxExpired = 8
	// noEntry is after every position.
	noEntry ledger.Position = math.MaxUint64
)

var leadingDate = regexp.MustCompile(`^\d{4}(\d\d){0,2}`)

// hasExpired reports whether an identifier's last day (CX.8) is before the message's.
func (m message) hasExpired(identifier string) bool {
	last, sent := leadingDate.FindString(component(identifier, 7)), leadingDate.FindString(m.header(mshTime))
	digits := min(len(last), len(sent))
	return last[:digits] < sent[:digits]
}

// judgeExpired refuses an order if one of its patient's expired numbers has a chart.
func (s *server) judgeExpired(ctx context.Context, o order, history *history) (*answer, error) {
	first, err := s.firstUnderExpired(ctx, o)
	if err != nil {
		return nil, err
	}
	if first == noEntry {
		if _, err := s.notes.Add(ctx, o.noteName(), history.asOf.Position, bridge.Note{Kind: unusedNote}); err != nil {
			return nil, err
		}
		if first, err = s.firstUnderExpired(ctx, o); err != nil || first == noEntry {
			return nil, err
		}
	}
	notes, err := s.notes.Of(ctx, o.noteName(), history.asOf.Position, false)
	if err != nil || slices.ContainsFunc(notes, func(n bridge.Note) bool { return n.Kind == unusedNote && n.Position < first }) {
		return nil, err
	}
	s.Metrics.merges.Inc()
	return new(refuse(codeMissing, "an expired number in PID-3 has entries of its own, from position %d on: "+
		"cancel any open orders under that number alone, and then leave it out", first)), nil
}

// firstUnderExpired returns the position of the first entry that the index has under any expired number, or noEntry.
func (s *server) firstUnderExpired(ctx context.Context, o order) (ledger.Position, error) {
	first := noEntry
	options := condition{}.lookup()
	options.OwedOnly = s.scoped
	for _, key := range o.expired {
		found, err := s.resume(ctx, s.index, key, options)
		if outside, ok := errors.AsType[*client.ScopeError](err); ok {
			first = min(first, outside.Position)
		} else if err != nil {
			return 0, err
		} else if len(found.entries) > 0 {
			first = min(first, found.entries[0].position)
		}
	}
	return first, nil
}
