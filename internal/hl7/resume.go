package hl7

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A patient's archived entries can take longer to read than one message may. So the bridge keeps what a slow lookup
// has read, and the next goes on from there. Committed entries do not change, and the rest of the log is always
// looked up. So the result is that of one whole lookup, and to forget anything costs only time.

const (
	maxKeptLookups = 4096
	maxKeptBytes   = 128 << 20
	keptEntryBytes = 256 // beside its payload and origin

	// slowShare is the part of a message's time, one in this many, from which a lookup that succeeds is kept too.
	// The message's other lookup, its append or the rest of its batch may yet run out of time.
	slowShare = 10
)

var errPartlyRead = errors.New("the patient's earlier entries were not all read in time")

// A lookupID is a key, and the hospital whose entries are wanted, if not all are.
type lookupID struct{ key, origin string }

// A keptLookup answers a lookup from a position, as far as its history's mark. It is not changed once it is kept.
type keptLookup struct {
	id      lookupID
	from    ledger.Position
	history client.History // its entries have only a position, an origin and a payload
	bytes   int
}

// resume is index.Lookup, but does not read again what has been kept.
func (s *server) resume(ctx context.Context, index keyIndex, key string, options client.LookupOptions) (*client.History, error) {
	id := lookupID{key, options.Origin}
	from := options.From
	earlier := s.kept.find(id, from)
	if earlier != nil {
		options.From = earlier.history.AsOf.Position
	}
	var rest *client.History
	options.Progress = func(soFar client.History) { rest = &soFar }
	began := time.Now()
	whole, err := index.Lookup(ctx, key, options)
	if err == nil {
		rest = whole
	} else if rest == nil {
		return nil, err
	}

	read := keptLookup{id: id, from: from, history: *rest}
	if earlier != nil {
		if was := earlier.history.AsOf; rest.AsOf.Era != was.Era || rest.AsOf.Position < was.Position {
			s.kept.forget(id)
			return nil, client.ErrUnavailable
		}
		read.from = earlier.from
		if rest.CompleteFrom == options.From {
			read.history.CompleteFrom = earlier.history.CompleteFrom
			read.history.Entries = slices.Concat(earlier.history.Entries, rest.Entries)
		}
	}
	switch {
	case err != nil:
		s.kept.keep(read)
		return nil, fmt.Errorf("%w: %w", errPartlyRead, err)
	case read.history.CompleteFrom > from: // the next node that is asked may reach further back
		s.kept.forget(id)
	case s.Timeout > 0 && time.Since(began) > s.Timeout/slowShare:
		s.kept.keep(read)
	}
	history := read.history
	if earlier != nil {
		history.CompleteFrom = max(history.CompleteFrom, from)
		history.Entries = slices.DeleteFunc(history.Entries, func(e client.Entry) bool { return e.Position < from })
	}
	return &history, nil
}

// keptLookups holds the lookups that were kept last, within the limits.
type keptLookups struct {
	mu      sync.Mutex
	lookups []*keptLookup // the oldest first
	bytes   int
}

// find returns the lookup that goes furthest of those that reach the position, or nil.
func (k *keptLookups) find(id lookupID, from ledger.Position) (found *keptLookup) {
	k.mu.Lock()
	defer k.mu.Unlock()
	reached := from
	for _, l := range k.lookups {
		if l.id == id && l.from <= from && reached <= l.history.AsOf.Position {
			found = l
			reached = l.history.AsOf.Position
		}
	}
	return found
}

// keep copies what it needs, since a key or a payload may be part of something much larger.
func (k *keptLookups) keep(read keptLookup) {
	l := &keptLookup{id: lookupID{strings.Clone(read.id.key), read.id.origin}, from: read.from}
	for _, e := range read.history.Entries {
		l.bytes += keptEntryBytes + len(e.Origin) + len(e.Payload)
	}
	if l.bytes > maxKeptBytes {
		return
	}
	l.history = client.History{AsOf: read.history.AsOf, CompleteFrom: read.history.CompleteFrom, Entries: make([]client.Entry, len(read.history.Entries))}
	for i, e := range read.history.Entries {
		bare := &l.history.Entries[i]
		bare.Position = e.Position
		bare.Origin = strings.Clone(e.Origin)
		bare.Payload = bytes.Clone(e.Payload)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.remove(func(old *keptLookup) bool {
		return old.id == l.id && old.from >= l.from && old.history.AsOf.Position <= l.history.AsOf.Position
	})
	k.lookups = append(k.lookups, l)
	k.bytes += l.bytes
	for len(k.lookups) > maxKeptLookups || k.bytes > maxKeptBytes {
		oldest := k.lookups[0]
		k.remove(func(old *keptLookup) bool { return old == oldest })
	}
}

func (k *keptLookups) forget(id lookupID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.remove(func(l *keptLookup) bool { return l.id == id })
}

func (k *keptLookups) remove(those func(*keptLookup) bool) {
	k.lookups = slices.DeleteFunc(k.lookups, func(l *keptLookup) bool {
		if !those(l) {
			return false
		}
		k.bytes -= l.bytes
		return true
	})
}
