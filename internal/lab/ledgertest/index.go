package ledgertest

import (
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
)

// IndexPart returns a stretch of three entries on the key "patient", and that key's part, rows and object.
func IndexPart() (_ stretch.Stretch, part int, rows []stretch.Row, object []byte) {
	l := New(1, 3, 0)
	b := l.AppendKeyed(3)
	s, _ := l.State.Index.At(b.First)
	rows = b.AppendRows(nil)
	part = int(pack.HashKey("patient")[0])
	tally := stretch.NewTally(s)
	tally.Set(part, rows)
	object, err := tally.Object(part, slices.Clone(rows))
	must(err)
	return s, part, rows, object
}
