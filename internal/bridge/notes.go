package bridge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A note has the prefixes of a consumer's record, so that every reader which passes over those passes over notes.
// Its key is no patient's, so it fails no mark.
const noteKeyPrefix, notePayloadPrefix = api.RecordKeyPrefix + "note ", "kestrel-consumer/note "

// A Note binds all of a hospital's bridges to a decision on one request, where the patient's entries alone would not.
type Note struct {
	Kind     string          `json:"kind"`
	Detail   []byte          `json:"detail,omitempty"` // which holds nothing of a patient but hashes
	Position ledger.Position `json:"-"`
}

// MarkBeyond is the kind of note that refuses a request whose mark is beyond the log's end.
const MarkBeyond = "mark-beyond"

// RefusesMark reports whether a request's notes refuse its mark for good. A note does so only if it is before the mark:
// a copy of the request is appended only once the log has reached the mark, and so sees the note.
func RefusesMark(notes []Note, mark ledger.Position) bool {
	return slices.ContainsFunc(notes, func(n Note) bool { return n.Kind == MarkBeyond && n.Position < mark })
}

// ErrNoteDiscarded reports that a request has had a note, which may have kept it out.
var ErrNoteDiscarded = errors.New("the log has discarded a note on this request")

// A NoteLog is what [Notes] needs of the cluster.
type NoteLog interface {
	Hospital() string
	Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error)
	Append(ctx context.Context, entries ...Entry) error // as [Appender.Append]
}

// Notes keeps a hospital's notes in the log. Each request has a key of its own, which nearly always has no entry.
// So a lookup needs no archive, and a bridge no memory.
type Notes struct {
	Log    NoteLog
	Window uint64 // a note is sought among so many of the log's last entries
}

// Of returns a request's notes, in order. The log has at least end entries.
// Unless fresh is set, the result is only as recent as the client's last lookup.
func (n Notes) Of(ctx context.Context, request string, end ledger.Position, fresh bool) (notes []Note, _ error) {
	from := n.windowStart(end)
	found, err := n.lookUp(ctx, request, client.LookupOptions{Fresh: fresh, From: from})
	if err == nil && found.CompleteFrom > from {
		err = n.checkIndexBeginsAt(ctx, found.CompleteFrom, from)
	}
	if err != nil {
		return nil, err
	}
	for _, e := range found.Entries {
		note := Note{Position: e.Position}
		if text, isNote := bytes.CutPrefix(e.Payload, []byte(notePayloadPrefix)); isNote && json.Unmarshal(text, &note) == nil {
			notes = append(notes, note)
		}
	}
	return notes, nil
}

func (n Notes) windowStart(end ledger.Position) ledger.Position {
	return end - min(end, ledger.Position(n.Window))
}

func (n Notes) lookUp(ctx context.Context, request string, options client.LookupOptions) (*client.History, error) {
	options.Origin, options.OwnWord = n.Log.Hospital(), true
	return n.Log.Lookup(ctx, n.key(request), options)
}

// checkIndexBeginsAt tells why a lookup began late, by one of a key that has no notes. A short index is left to the caller,
// who sees it in the patient's history too.
func (n Notes) checkIndexBeginsAt(ctx context.Context, began, asked ledger.Position) error {
	empty, err := n.lookUp(ctx, "", client.LookupOptions{From: asked})
	if err == nil && empty.CompleteFrom < began {
		return ErrNoteDiscarded
	}
	return err
}

// Add appends a note, unless the request has the same one already, and returns the request's notes.
func (n Notes) Add(ctx context.Context, request string, end ledger.Position, note Note) ([]Note, error) {
	notes, err := n.Of(ctx, request, end, false)
	same := func(old Note) bool { return old.Kind == note.Kind && bytes.Equal(old.Detail, note.Detail) }
	if err != nil || slices.ContainsFunc(notes, same) {
		return notes, err
	}
	if err := n.Log.Append(ctx, n.entry(request, note)); err != nil {
		return nil, err
	}
	return n.Of(ctx, request, end, true) // another bridge's note may have come first
}

func (n Notes) entry(request string, note Note) Entry {
	text, _ := json.Marshal(note) // strings and bytes cannot fail
	return Entry{n.key(request), append([]byte(notePayloadPrefix), text...)}
}

func (n Notes) key(request string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", n.Log.Hospital(), request))
	return fmt.Sprintf("%s%x", noteKeyPrefix, sum[:16])
}
