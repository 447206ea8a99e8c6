package stretch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A log gives blocks to a commitment.
type log struct {
	*Commitment
	head ledger.Header
	rows []Row
}

func newLog(first ledger.Position) *log {
	return &log{Commitment: new(Commitment), head: ledger.Header{First: first}}
}

// add gives a block of some entries, of which the first have keys.
func (l *log) add(count uint64, keys ...pack.KeyHash) {
	l.head = ledger.Header{Height: l.head.Height + 1, First: l.head.End(), Count: count, Time: l.head.Time + 1}
	before := len(l.rows)
	for i, key := range keys {
		l.rows = append(l.rows, Row{key, l.head.First + ledger.Position(i), l.head.Height})
	}
	l.Add(&l.head, func(rows []Row) []Row { return append(rows, l.rows[before:]...) })
}

func (l *log) grow(blocks, keysInEach int) *log {
	for range blocks {
		keys := make([]pack.KeyHash, keysInEach)
		for i := range keys {
			keys[i] = pack.HashKey(fmt.Sprint((len(l.rows) + i) % 5000))
		}
		l.add(uint64(keysInEach), keys...)
	}
	return l
}

func partsOf(s Stretch, rows []Row) (parts [Parts][]Row) {
	for _, r := range rows {
		if s.From <= r.Position && r.Position < s.End {
			parts[r.Part()] = append(parts[r.Part()], r)
		}
	}
	return parts
}

func tallyOf(s Stretch, rows []Row) *Tally {
	tally := NewTally(s)
	for part, rows := range partsOf(s, rows) {
		tally.Set(part, rows)
	}
	return tally
}

// wantRoots requires stretches that adjoin, and whose roots are those of the rows.
func (l *log) wantRoots(t *testing.T) (ends []ledger.Position) {
	t.Helper()
	for from, end, _ := l.Covered(); from < end; {
		s, _ := l.At(from)
		if err := tallyOf(s, l.rows).Check(); err != nil || s.From != from {
			t.Fatalf("the stretch at %d is %+v: %v", from, s, err)
		}
		first := slices.IndexFunc(l.rows, func(r Row) bool { return r.Position >= from })
		if first >= 0 && s.Since > uint64(l.rows[first].Height) {
			t.Fatalf("the stretch at %d is dated %d, after its first row", from, s.Since)
		}
		from = s.End
		ends = append(ends, from)
	}
	return ends
}

func TestEachStretchHasTheRootOfItsRows(t *testing.T) {
	l := newLog(1<<Bits-50_500).grow(100, 1000)
	l.add(2 << Bits)
	l.grow(1, 10)
	if ends := l.wantRoots(t); !slices.Equal(ends, []ledger.Position{1 << Bits, 2 << Bits, 3 << Bits, l.head.End()}) || len(l.Closed()) != 3 {
		t.Errorf("the stretches end at %v, and %d are closed", ends, len(l.Closed()))
	}
}

func TestABusyKeyEndsItsStretchEarly(t *testing.T) {
	l, keys := newLog(0), slices.Repeat([]pack.KeyHash{pack.HashKey("busy")}, 30_000)
	for len(l.rows) < crowdRows+batchRows {
		l.add(uint64(len(keys)), keys...)
	}
	if ends := l.wantRoots(t); len(ends) != 2 || ends[0] != crowdRows {
		t.Errorf("the stretches end at %v", ends)
	}
}

func TestAnyChangeToTheRowsChangesTheRoot(t *testing.T) {
	l := newLog(7).grow(3, 10)
	s, _ := l.At(7)
	for name, change := range map[string]func([]Row) []Row{
		"left out": func(rows []Row) []Row { return rows[1:] },
		"twice":    func(rows []Row) []Row { return append(rows, rows[0]) },
		"key":      func(rows []Row) []Row { rows[0].Key[15]++; return rows },
		"position": func(rows []Row) []Row { rows[0].Position++; return rows },
		"height":   func(rows []Row) []Row { rows[0].Height += 1 << 60; return rows },
	} {
		if err := tallyOf(s, change(slices.Clone(l.rows))).Check(); !errors.Is(err, ErrFalse) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnObjectGivesAKeysRowsAndNoByteOfItCanChange(t *testing.T) {
	l, key := newLog(7).grow(12, 1000), pack.HashKey("3")
	s, _ := l.At(7)
	part := int(key[0])
	object, err := tallyOf(s, l.rows).Object(part, partsOf(s, l.rows)[part])
	if err = errors.Join(err, s.CheckObject(part, object)); err != nil {
		t.Fatal(err)
	}
	proof, err := s.ReadProof(Bucket(key[:]), func(offset, bytes uint64) ([]byte, error) { return object[offset:][:bytes], nil })
	if rows, failed := s.Find(key, proof); errors.Join(err, failed) != nil || !slices.Equal(rows, []Row{l.rows[3], l.rows[5003], l.rows[10_003]}) {
		t.Fatalf("the key's rows are %v (%v, %v)", rows, err, failed)
	}
	if _, err := s.Find(key, proof[:len(proof)-rowBytes]); err == nil {
		t.Error("a bucket passes without its last row")
	}
	if _, err := s.Find(pack.KeyHash{key[0], key[1] ^ 1}, proof); err == nil {
		t.Error("a bucket passes for another")
	}
	for at := range object {
		object[at] ^= 1
		if s.CheckObject(part, object) == nil {
			t.Fatalf("the object passes with byte %d changed", at)
		}
		object[at] ^= 1
	}
	if s.CheckObject(part^1, object) == nil || s.CheckObject(part, object[:len(object)-1]) == nil || s.CheckObject(part, append(object, 0)) == nil {
		t.Error("the object passes for another part, or with another length")
	}
}

func restored(t testing.TB, c *Commitment) *Commitment {
	again := new(Commitment)
	if err := errors.Join(ledger.Unmarshal(ledger.Marshal(c), again), again.Restore(c.Chunks())); err != nil {
		t.Fatal(err)
	}
	return again
}

func TestARestoredCommitmentGoesOnAsTheOriginalDoes(t *testing.T) {
	original, other := newLog(1<<Bits-50_500), newLog(1<<Bits-50_500)
	for step := range 12 {
		abandoned := &log{other.Clone(), other.head, nil}
		abandoned.grow(1, 7)
		other.Commitment = restored(t, other.Commitment)
		for _, l := range []*log{original, other} {
			l.grow(11, 1000)
			if step == 8 {
				l.add(closedInChunk << Bits >> 6)
			}
		}
		if !slices.Equal(ledger.Marshal(original), ledger.Marshal(other)) || !slices.Equal(original.Closed(), other.Closed()) {
			t.Fatalf("they differ at step %d", step)
		}
	}
}

// Nodes of different versions must agree on these bytes, or they reject each other's checkpoints.
func TestTheRootIsPinned(t *testing.T) {
	l := newLog(1<<Bits-40).grow(40, 1000)
	if got := fmt.Sprint(l.Closed()[0].Root, " ", appendChunks(nil, ledger.Marshal(l), chunkBytes)[0].Hash); got != "aaa3a7e98e47 e6d64a679be5" {
		t.Errorf("the root and the commitment hash to %s", got)
	}
}

func FuzzCommitment(f *testing.F) {
	f.Add(ledger.Marshal(newLog(5).grow(2, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c := new(Commitment); ledger.Unmarshal(data, c) == nil && !slices.Equal(ledger.Marshal(c), data) {
			t.Error("it encodes otherwise")
		}
	})
}

// peakBatch returns rows of keys that are spread evenly.
func peakBatch() []Row {
	rows := make([]Row, batchRows)
	for i := range rows {
		binary.BigEndian.PutUint64(rows[i].Key[:], rand.Uint64())
		rows[i].Position, rows[i].Height = ledger.Position(i), ledger.Height(i/960)
	}
	return rows
}

// This is all the work that is done beside the consensus loop. The peak has 127,500 rows a second, with its milestones.
func BenchmarkSummingABatch(b *testing.B) {
	rows := peakBatch()
	s := new(sums).with(rows, batchRows, 1)
	for b.Loop() {
		s.with(rows, batchRows, 1)
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/batchRows*127_500, "cores")
}

// A year of the peak has 14,100 stretches. The batch is as large as it can be.
func BenchmarkAfterAYear(b *testing.B) {
	l := newLog(0)
	l.add(14_100 << Bits)
	l.grow(33, 1000).grow(32, 1000)
	b.Run("checkpoint", func(b *testing.B) {
		var head, chunks int
		for b.Loop() {
			head, chunks = len(appendChunks(nil, ledger.Marshal(l), chunkBytes)[0].Data), 0
			for _, c := range l.Chunks() {
				chunks += len(c.Data)
			}
		}
		b.ReportMetric(float64(head), "head-bytes")
		b.ReportMetric(float64(chunks), "chunk-bytes")
	})
	b.Run("closing", func(b *testing.B) {
		for b.Loop() {
			l.sums().with(nil, 14_101<<Bits, 1)
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			restored(b, l.Commitment)
		}
	})
}

// A part of a full stretch has a million rows, and the table gives them by bucket.
func BenchmarkAFullPart(b *testing.B) {
	rows := make([]Row, 1<<Bits/Parts)
	for i := range rows {
		binary.BigEndian.PutUint64(rows[i].Key[2:], rand.Uint64())
		rows[i].Key[1], rows[i].Position = byte(i/(len(rows)/Parts)), ledger.Position(i%(len(rows)/Parts))
	}
	s := new(sums).with(rows, 1<<Bits, 1).closed[0]
	tally := tallyOf(s, rows)
	object, err := tally.Object(0, rows)
	b.Run("making", func(b *testing.B) {
		for b.Loop() && err == nil {
			_, err = tally.Object(0, rows)
		}
	})
	b.Run("checking", func(b *testing.B) {
		for b.Loop() && err == nil {
			err = s.CheckObject(0, object)
		}
	})
	b.Run("one key", func(b *testing.B) {
		var proof []byte
		for b.Loop() && err == nil {
			proof, err = s.ReadProof(Bucket{}, func(offset, bytes uint64) ([]byte, error) { return object[offset:][:bytes], nil })
		}
		b.ReportMetric(float64(len(proof)), "bytes")
	})
	if err != nil {
		b.Fatal(err)
	}
}
