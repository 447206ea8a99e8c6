package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// A shelved is one part of an index, and two stores for it.
type shelved struct {
	*pair
	Shelf
	IndexPart
	rows    []stretch.Row
	object  []byte
	backups []string
}

var shelvedKey = pack.HashKey("patient")

func withShelf(t *testing.T, test func(*shelved)) {
	withPair(t, func(p *pair) {
		s := &shelved{pair: p}
		s.Stretch, s.Part, s.rows, s.object = ledgertest.IndexPart()
		p.membership.Copies = 2
		s.Shelf = Shelf{p.set, func(name string) (ledger.Hash, bool) { return marker, !slices.Contains(s.backups, name) }}
		test(s)
	})
}

func (s *shelved) keep() error {
	return s.Keep(s.Context(), s.Stretch, s.Part, func() ([]byte, error) { return s.object, nil })
}

func (s *shelved) file(store string, slot int) string {
	logs, err := filepath.Glob(s.dirs[store] + "/*")
	check(s.T, err)
	return filepath.Join(logs[0], s.path(slot))
}

// spoil puts an object whose last row is false.
func (s *shelved) spoil(store string, slot int) {
	bad := slices.Clone(s.object)
	bad[len(bad)-1] ^= 1
	check(s.T, os.MkdirAll(filepath.Dir(s.file(store, slot)), 0o700))
	check(s.T, os.WriteFile(s.file(store, slot), bad, 0o600))
}

func (s *shelved) wantRows() {
	s.Helper()
	proof, err := s.Proof(s.Context(), s.Stretch, stretch.Bucket(shelvedKey[:]))
	check(s.T, err)
	if rows, err := s.Find(shelvedKey, proof); err != nil || len(rows) == 0 || !slices.Equal(rows, s.rows) {
		s.Fatalf("the rows are %v (%v)", rows, err)
	}
}

// A counting bucket counts its reads. Its ranged reads may hang.
type counting struct {
	bucket
	whole, ranged atomic.Int64
	hangs         bool
}

func (b *counting) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	b.whole.Add(1)
	return b.bucket.get(ctx, name, maxBytes)
}

func (b *counting) getPart(ctx context.Context, name string, p part) ([]byte, error) {
	if b.ranged.Add(1); b.hangs {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return b.bucket.getPart(ctx, name, p)
}

func TestAKeyOfAStretchTakesTwoRangedReadsAndNoListing(t *testing.T) {
	withShelf(t, func(s *shelved) {
		check(s.T, s.keep())
		main := s.set.Store("main")
		reads := &counting{bucket: main.bucket}
		main.bucket = reads
		s.troubles["main"].listings.Store(0)
		s.wantRows()
		if listings := s.troubles["main"].listings.Load(); reads.ranged.Load() != 2 || reads.whole.Load()+listings > 0 {
			s.Errorf("it took %d ranged reads, %d whole ones and %d listings", reads.ranged.Load(), reads.whole.Load(), listings)
		}
		reads.hangs = true
		s.wantRows()
	})
}

func TestAFalsePartOfTheIndexIsPassedOverAndMended(t *testing.T) {
	withShelf(t, func(s *shelved) {
		s.spoil("main", 0)
		s.spoil("second", 0)
		if _, err := s.Proof(s.Context(), s.Stretch, stretch.Bucket(shelvedKey[:])); !Lacks(err) {
			s.Fatalf("false objects give %v", err)
		}
		check(s.T, s.keep())
		s.wantRows()
		s.spoil("main", 1)
		s.wantRows()
		check(s.T, s.Keep(s.Context(), s.Stretch, s.Part, func() ([]byte, error) { return nil, errors.New("the other store has it") }))
		s.spoil("second", 1)
		s.wantRows()
	})
}

func TestNoPartOfTheIndexIsLeftToAStoreThatDoesNotCount(t *testing.T) {
	for name, flaw := range map[string]func(*shelved){
		"a backup":  func(s *shelved) { s.backups = []string{"second"} },
		"leaving":   func(s *shelved) { s.pair.membership.Stores[1].LeavingSince = 1 },
		"unmounted": func(s *shelved) { check(s.T, os.Rename(s.dirs["second"], s.TempDir()+"/away")) },
		"full of false objects": func(s *shelved) {
			for slot := range maxSlots {
				s.spoil("second", slot)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withShelf(t, func(s *shelved) {
				if flaw(s); s.keep() == nil {
					s.Error("the part counts as kept")
				}
			})
		})
	}
}
