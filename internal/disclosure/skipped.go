package disclosure

import (
	"bytes"
	"slices"

	"example.com/kestrel/internal/pack"
)

// NoteSkipped records that a read also gave entries which the log did not take, on some keys.
// Its form is a read of no position, which a keeper that does not know the form lists for no patient.
func (r *Recorder) NoteSkipped(read Event, keys []pack.KeyHash) {
	slices.SortFunc(keys, func(a, b pack.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	for some := range slices.Chunk(slices.Compact(keys), maxEventKeys) {
		r.Note(Event{Request: read.Request, Keys: some, Source: read.Source.payerOnly()})
	}
}

func (e *Event) isOfSkipped() bool { return e.Kind == Read && e.From == e.Next && len(e.Keys) > 0 }
