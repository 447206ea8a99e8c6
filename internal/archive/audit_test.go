package archive

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A talliedBucket counts the reads and the listings of another.
type talliedBucket struct {
	bucket
	gets, lists atomic.Int64
}

func (b *talliedBucket) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	b.gets.Add(1)
	return b.bucket.get(ctx, name, maxBytes)
}

func (b *talliedBucket) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	b.lists.Add(1)
	return b.bucket.list(ctx, dir, after, limit)
}

func (s *sample) tally() *talliedBucket {
	b := &talliedBucket{bucket: s.bucket}
	s.bucket = b
	return b
}

func TestOneHeightTakesAFewRequestsFromWhicheverKindIsLeft(t *testing.T) {
	kinds := []Kind{Evidence, Outlines, Headers}
	for _, left := range kinds {
		dir := t.TempDir()
		s := newSample(t, "file://"+dir).fill(40)
		_, err := s.PutSealed(t.Context(), marker, new(Spans{*s.log.Span(1, 40)}.evidence()))
		check(t, err)
		for _, kind := range kinds {
			if kind != left {
				check(t, os.RemoveAll(filepath.Join(dir, hex.EncodeToString(s.log.ID[:]), string(kind))))
			}
		}
		found := false
		visit := func(e *blockstore.Evidence) error {
			for _, p := range e.Proposals {
				found = found || p == s.log.Block(23).Proposal
			}
			return nil
		}
		requests := s.tally()
		check(t, s.readSelection(t.Context(), s.log.Genesis, &blockstore.Selection{Heights: disk.Ranges{{Low: 23, High: 23}}}, visit))
		if !found || requests.gets.Load() != 1 || requests.lists.Load() > 3 {
			t.Errorf("with only %s, found is %v after %d reads and %d listings", left, found, requests.gets.Load(), requests.lists.Load())
		}
		found = false
		if check(t, ReadEvidence(t.Context(), s.address, s.log.ID, visit)); !found {
			t.Errorf("with only %s, a whole reading misses the header", left)
		}
	}
}

func TestAWholeLineIsLearntWithoutAListingForEachCharter(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	for h := 41; h <= 80; h++ {
		s.log.Open(s.log.ByYield(s.log.Seat(h%3), s.log.Group(0, 1, 2)))
	}
	s.store(s.log, 80, 80)
	requests, reader := s.tally(), s.reader()
	head := s.log.Head()
	check(t, reader.LearnWholeLine(t.Context(), &head.Header))
	if line := reader.lineage.Path(head.Charter, ledger.Round{}); len(line) != len(s.log.Charters) || requests.lists.Load() > 3 {
		t.Errorf("it learnt %d charters of %d, with %d listings", len(line), len(s.log.Charters), requests.lists.Load())
	}
}

func TestTheLineForAnAuditIsWholeThoughTheReaderDoesNotVerifyIt(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	for h := 41; h <= 80; h++ {
		s.log.Open(s.log.ByYield(s.log.Seat(h%3), s.log.Group(0, 1, 2)))
	}
	s.store(s.log, 80, 80)
	s.bucket.(*folder).sync = func(*os.File) error { return errors.New("an audit vouches for nothing, and so needs no sync") }
	reader, head := s.reader(), s.log.Head()
	line, err := reader.lineToAudit(t.Context(), &head.Header)
	check(t, err)
	if len(line) != len(s.log.Charters) || reader.lineage.Charter(head.Charter) != nil {
		t.Errorf("it gave %d charters of %d, or verified them", len(line), len(s.log.Charters))
	}
	check(t, ledger.NewLineage(s.log.Genesis).Add(line...))
}
