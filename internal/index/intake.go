package index

import (
	"bytes"
	"encoding/binary"

	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// An intake checks the records of one copied stretch against its root. It also refuses a record that could mislead a lookup though its rows were true.
type intake struct {
	stretch stretch.Stretch
	tally   *stretch.Tally
	part    []stretch.Row // those so far of the last record's part
	lastKey []byte
}

func newIntake(s stretch.Stretch) *intake { return &intake{stretch: s, tally: stretch.NewTally(s)} }

// add takes the next record, and returns its rows. They are not checked until [intake.check] passes.
func (in *intake) add(key, value []byte) (layout, []row, error) {
	l, rows, err := rowsOf(key, value, in.stretch.From, in.stretch.End)
	if err != nil || len(rows) == 0 || bytes.Compare(key, in.lastKey) <= 0 {
		return 0, nil, errMalformed
	}
	if canonicalKey, canonicalValue := l.record(rows); !bytes.Equal(key, canonicalKey) || !bytes.Equal(value, canonicalValue) {
		return 0, nil, errMalformed
	}
	if len(in.part) > 0 && in.part[0].Key[0] != rows[0].key[0] {
		in.endPart()
	}
	// A lookup stops at the first row beyond its range, so the rows must be in order, from one record to the next too.
	position := in.stretch.From
	if offset, follows := bytes.CutPrefix(in.lastKey, key[:len(key)-offsetBytes]); follows {
		position = startOf(stretchOf(position)) + ledger.Position(binary.BigEndian.Uint32(offset))
	}
	for i := range rows {
		if rows[i].Position < position || len(in.part) == stretch.MaxPartRows {
			return 0, nil, errMalformed
		}
		position = rows[i].Position
		in.part = append(in.part, rows[i].committed())
	}
	in.lastKey = key
	return l, rows, nil
}

func (in *intake) endPart() {
	if len(in.part) > 0 {
		in.tally.Set(in.part[0].Part(), in.part)
		in.part = in.part[:0]
	}
}

// check requires that the records so far have exactly the stretch's rows.
func (in *intake) check() error {
	in.endPart()
	return in.tally.Check()
}
