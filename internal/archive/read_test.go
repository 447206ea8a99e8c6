package archive

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A remote is a bucket that takes a while over each request, and counts the bytes of bodies that it gives.
type remote struct {
	bucket
	delay     time.Duration
	bodyBytes atomic.Int64
}

func (r *remote) count(name string, data []byte) {
	time.Sleep(r.delay)
	if strings.HasPrefix(name, string(Bodies)) {
		r.bodyBytes.Add(int64(len(data)))
	}
}

func (r *remote) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	data, err := r.bucket.get(ctx, name, maxBytes)
	r.count(name, data)
	return data, err
}

func (r *remote) getPart(ctx context.Context, name string, p part) ([]byte, error) {
	data, err := r.bucket.getPart(ctx, name, p)
	r.count(name, data)
	return data, err
}

func (r *remote) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	time.Sleep(r.delay)
	return r.bucket.list(ctx, dir, after, limit)
}

func (s *sample) remote(delay time.Duration) *remote {
	r := &remote{bucket: s.bucket, delay: delay}
	s.bucket = r
	return r
}

// addPacks adds a block with a pack of one entry from each of four hospitals.
func (s *sample) addPacks() *state.Block {
	var entries []ledger.Entry
	for i := range 4 {
		e := ledgertest.Entry(1, fmt.Sprint("order ", i))
		e.Origin = fmt.Sprintf("hospital-%d-%d", len(s.log.Blocks), i)
		entries = append(entries, e)
	}
	return s.log.Add(state.Controls{}, entries...)
}

func everyPack(*ledger.Listing, ledger.Position) bool { return true }

func at(position ledger.Position) Choice {
	return func(_ *ledger.Listing, first ledger.Position) bool { return first == position }
}

func TestALookupAndAFilterFetchOnlyTheirPacks(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address).fill(40)
		s.addPacks()
		b := s.addPacks()
		s.addPacks()
		s.store(s.log, 41, 43)
		store := s.remote(0)
		for _, maxBytes := range []int{1, 4 << 20} {
			for i := range b.Packs {
				store.bodyBytes.Store(0)
				span, err := s.reader().ReadSome(t.Context(), b.Height, maxBytes, at(b.First+ledger.Position(i)))
				check(t, err)
				check(t, s.log.Lineage.CheckSpan(span))
				want := b.Packs[i].Body
				if got := store.bodyBytes.Load(); got != int64(len(want)) || !bytes.Equal(span.Blocks[0].Packs[i].Body, want) {
					t.Errorf("for pack %d, of %d bytes, it fetched %d, or has not the body", i, len(want), got)
				}
			}
		}
		span, err := s.reader().ReadSome(t.Context(), b.Height, 1, everyPack)
		check(t, err)
		if check(t, s.log.Lineage.CheckSpan(span)); !span.Blocks[0].Whole() {
			t.Error("packs that lie side by side are not all fetched")
		}
	})
}

func TestADamagedPackIsFetchedFromAnotherSegment(t *testing.T) {
	for name, damage := range map[string]func(data []byte, end int) []byte{
		"a changed bit": func(data []byte, end int) []byte { data[end-1] ^= 1; return data },
		"cut short":     func(data []byte, end int) []byte { return data[:end-1] },
	} {
		s := newSample(t, "file://"+t.TempDir()).fill(5)
		p, err := s.reader().Find(t.Context(), 5, EvidenceOnly)
		check(t, err)
		data, err := os.ReadFile(s.file(p.bodies.path(Bodies)))
		check(t, err)
		b := s.log.Block(5)
		end := bytes.Index(data, b.Packs[0].Body) + len(b.Packs[0].Body)
		check(t, os.WriteFile(s.file(p.bodies.path(Bodies)), damage(data, end), 0o600))
		if _, err := s.reader().ReadSome(t.Context(), 5, 1, at(b.First)); !Lacks(err) {
			t.Errorf("%s, with no other copy: %v", name, err)
		}
		s.store(s.log, 5, 6)
		span, err := s.reader().ReadSome(t.Context(), 5, 1, at(b.First))
		if err != nil || !bytes.Equal(span.Blocks[0].Packs[0].Body, b.Packs[0].Body) {
			t.Errorf("%s, with another copy: %v", name, err)
		}
	}
}

// The clock is simulated, so this counts only the requests that wait for each other.
func TestALongReadGoesFasterThanThePeakAndFetchesNothingTwice(t *testing.T) {
	const (
		segments       = 100
		segmentsAtPeak = 15 // a second: 120 MB in segments of 8 MiB
	)
	for _, readers := range []int{1, 2, 8} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s := newSample(t, "file://"+dir)
			s.bucket.(*folder).sync = func(*os.File) error { return nil }
			s.fill(40)
			var bodyBytes int64
			for range segments * min(readers, 2) {
				h := s.log.Append("an order").Height
				p, err := s.getEvidence(t.Context(), s.store(s.log, h, h))
				check(t, err)
				bodyBytes += int64(p.bodies.Bytes)
			}
			each := (s.log.Head().Height - 40) / ledger.Height(readers)
			store, r := s.remote(50*time.Millisecond), NewReader(s.Archive, s.log.Lineage.Branch())
			began := time.Now()
			var reads sync.WaitGroup
			for from := ledger.Height(41); from+each-1 <= s.log.Head().Height; from += each {
				reads.Go(func() {
					for h := from; h < from+each; h++ {
						span, err := r.ReadSome(t.Context(), h, 1<<20, everyPack)
						if err != nil || span.Blocks[0].Header != s.log.Block(h).Header || !span.Blocks[0].Whole() {
							t.Errorf("block %d is not the log's, or not whole: %v", h, err)
							return
						}
					}
				})
			}
			reads.Wait()
			rate := float64(each) / time.Since(began).Seconds()
			time.Sleep(ReadTimeout)
			t.Logf("%d readers take %.0f segments a second each", readers, rate)
			if readers == 1 && rate < 1.5*segmentsAtPeak {
				t.Errorf("a reader takes %.0f segments a second", rate)
			}
			// Each reader but the last runs on into the next one's part.
			overrun := int64((readers-1)*segmentsAhead) * bodyBytes / int64(s.log.Head().Height-40)
			if got := store.bodyBytes.Load(); got > bodyBytes+overrun*11/10 {
				t.Errorf("%d readers fetched %d bytes of bodies, for %d", readers, got, bodyBytes)
			}
		})
	}
}

// A reader that uses several nodes asks each for a stretch. None may fetch the bodies that lie beyond its own.
func TestAReadWithAnEndFetchesNoBodiesPastIt(t *testing.T) {
	const segments, wanted = 20, 5
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := newSample(t, "file://"+dir)
		s.bucket.(*folder).sync = func(*os.File) error { return nil }
		s.fill(40)
		var wantedBytes int64
		for i := range segments {
			h := s.log.Append("an order").Height
			p, err := s.getEvidence(t.Context(), s.store(s.log, h, h))
			check(t, err)
			if i < wanted {
				wantedBytes += int64(p.bodies.Bytes)
			}
		}
		stop := s.log.Block(40 + wanted).End()
		store := s.remote(50 * time.Millisecond)
		r := NewReader(s.Archive, s.log.Lineage.Branch())
		for h := ledger.Height(41); h <= 40+wanted; h++ {
			_, err := r.ReadSome(t.Context(), h, 1<<20, func(_ *ledger.Listing, first ledger.Position) bool { return first < stop })
			check(t, err)
		}
		time.Sleep(ReadTimeout)
		if got := store.bodyBytes.Load(); got != wantedBytes {
			t.Errorf("it fetched %d bytes of bodies, for %d", got, wantedBytes)
		}
	})
}
