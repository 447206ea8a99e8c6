package hl7

import (
	"context"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
)

// A linkedLog has Ann's entries and Bob's. Its lookups are of Ann's chart.
type linkedLog struct {
	lateLog
	chart client.Chart
}

func (l *linkedLog) Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error) {
	h, err := l.lateLog.Lookup(ctx, key, options)
	if err == nil {
		h.Chart = l.chart
		h.Entries = slices.DeleteFunc(h.Entries, func(e client.Entry) bool { return strings.Contains(string(e.Payload), "bob") && !l.chart.Linked() })
	}
	return h, err
}

func (l *linkedLog) change(keys ...string) {
	l.chart = client.Chart{Changed: l.add("south", "stands for a link or an undo").Position + 1}
	for _, key := range keys {
		l.chart.Keys = append(l.chart.Keys, client.HashKey(key))
	}
}

func (l *linkedLog) bridge() *server {
	s := l.lateLog.bridge()
	s.index = l
	return s
}

func TestAKeptLookupIsNotOfTheKeysBeforeALink(t *testing.T) {
	l := new(linkedLog)
	l.add("north", onPatient("bob", "1", "ORC|CA|7"))
	s := l.bridge()
	h, err := s.lookup(t.Context(), l, order{key: "ann"})
	check(t, err)
	s.kept.keep(keptLookup{id: lookupID{key: "ann", origin: "north", briefs: client.BriefDigests}, history: *h})
	l.change("ann", "bob")
	s.wants(t, onPatient("ann", "2", "ORC|NW|7"), "AE")
}

// Another bridge may then have let a copy in, between the undo and the note.
func TestARefusalIsNotFinalIfAnUndoComesBeforeItsNote(t *testing.T) {
	l := new(linkedLog)
	l.add("north", onPatient("bob", "1", "ORC|CA|7"))
	l.change("ann", "bob")
	s := l.bridge()
	s.notes.Log = undoingBook{&l.book, func() { l.change() }}
	s.wants(t, onPatient("ann", "2", "ORC|NW|7"), "AR")
}

type undoingBook struct {
	*noteBook
	undo func()
}

func (b undoingBook) Append(ctx context.Context, entries ...bridge.Entry) error {
	b.undo()
	return b.noteBook.Append(ctx, entries...)
}
