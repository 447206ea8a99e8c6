package hl7

import (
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

// A bridge with no node of its own hospital in reach gets no digests, and must read a patient's entries.
// Archived ones can take longer to read than one message may. So the bridge keeps what a slow lookup
// has read, and the next goes on from there. Committed entries do not change, and the rest of the log is always
// looked up. So the result is that of one whole lookup, and to forget anything costs only time.

const (
	maxKeptLookups   = 4096
	maxKeptBytes     = 128 << 20
	keptEntryBytes   = 256 // beside its controls
	keptControlBytes = 40
	keptWordBytes    = 128 // for a word, and again for each of its instructions and its gist's remarks

	// slowShare is the part of a message's time, one in this many, from which a lookup that succeeds is kept too.
	// The message's other lookup, its append or the rest of its batch may yet run out of time.
	slowShare = 10
)

var errPartlyRead = errors.New("the patient's earlier entries were not all read in time")

// A lookupID is a key, and the hospital whose entries are wanted, if not all are.
type lookupID struct {
	key, origin string
	briefs      client.Briefs // which says how much is known of each entry
	named       bool          // it has a user, and so may go outside the hospital's scope
}

// A keptLookup answers a lookup from a position, as far as its history's mark. It is not changed once it is kept.
type keptLookup struct {
	id      lookupID
	from    ledger.Position
	history history
	bytes   int
}

// resume is index.Lookup, but does not read again what has been kept. A history that begins after the needed position is not kept.
func (s *server) resume(ctx context.Context, index keyIndex, key string, options client.LookupOptions, needed ledger.Position) (*history, error) {
	id := lookupID{key, options.Origin, options.Briefs, options.User != ""}
	from := options.From
	options.AcrossLinks = true
	before := s.kept.find(id, from)
	if before != nil {
		options.From = before.history.asOf.Position
	}
	var rest *client.History
	pages := 0
	options.Progress = func(soFar client.History) {
		rest = &soFar
		pages++
	}
	began := time.Now()
	whole, err := index.Lookup(ctx, key, options)
	if err == nil {
		rest = whole
	} else if rest == nil {
		return nil, err
	}

	if before != nil && rest.Chart.Changed != before.history.links.Changed { // what is kept may be of other keys
		s.kept.forget(id)
		options.From = from
		return s.resume(ctx, index, key, options, needed)
	}
	summary, unreadable := summarize(rest, index.Hospital())
	if unreadable != nil {
		return nil, unreadable
	}
	read := keptLookup{id: id, from: from, history: summary}
	if before != nil {
		if was := before.history.asOf; summary.asOf.Era != was.Era || rest.AsOf.Position < was.Position {
			s.kept.forget(id)
			return nil, client.ErrUnavailable
		}
		read.from = before.from
		if rest.CompleteFrom == options.From {
			read.history.completeFrom = before.history.completeFrom
			read.history.entries = slices.Concat(before.history.entries, summary.entries)
		}
	}
	switch {
	case err != nil:
		s.kept.keep(read)
		return nil, fmt.Errorf("%w: %w", errPartlyRead, err)
	case read.history.completeFrom > needed: // the next node that is asked may reach further back
		s.kept.forget(id)
	case pages > 1: // the key may be flooded, and then the next try must fit in a gap
		s.kept.keep(read)
	case s.Timeout > 0 && time.Since(began) > s.Timeout/slowShare:
		s.kept.keep(read)
	}
	history := read.history
	if before != nil {
		history.completeFrom = max(history.completeFrom, from)
		history.entries = slices.DeleteFunc(history.entries, func(e earlier) bool { return e.position < from })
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
		if l.id == id && l.from <= from && reached <= l.history.asOf.Position {
			found = l
			reached = l.history.asOf.Position
		}
	}
	return found
}

// keep copies the key, which is part of a whole message.
func (k *keptLookups) keep(read keptLookup) {
	l := &read
	l.id.key = strings.Clone(l.id.key)
	l.history.entries = slices.Clone(l.history.entries)
	for _, e := range l.history.entries {
		l.bytes += keptEntryBytes
		if e.digest != nil {
			l.bytes += keptControlBytes * len(e.digest.controls)
		}
		if e.digest != nil && e.digest.word != nil {
			l.bytes += keptWordBytes * (1 + len(e.digest.word.instructions))
		}
		if e.digest != nil && e.digest.gist != nil {
			l.bytes += keptWordBytes*len(e.digest.gist.remarks) + len(shortHash{})*len(e.digest.gist.keys)
		}
	}
	if l.bytes > maxKeptBytes {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.remove(func(old *keptLookup) bool {
		return old.id == l.id && old.from >= l.from && old.history.asOf.Position <= l.history.asOf.Position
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
