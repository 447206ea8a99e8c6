package archive

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// lose removes an object.
func (s *sample) lose(kind Kind, n Name) { check(s.T, s.bucket.remove(s.Context(), n.path(kind))) }

func TestALostSegmentCostsOnlyItsOwnBlocks(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address).fill(40)
		lost, err := s.reader().Get(t.Context(), s.names[1], EvidenceOnly) // a round begins at block 8
		check(t, err)
		s.lose(Evidence, lost.Name)
		s.lose(Outlines, lost.outlines)
		if last, err := s.reader().Last(t.Context()); last == nil || last.Height != 40 {
			t.Fatalf("the archive ends at %v: %v", last, err)
		}
		for _, h := range []ledger.Height{5, 11, 15, 40} {
			s.wantBlock(s.reader(), s.log, h)
		}
	})
}

func TestAnArchiveThatBeginsLateIsReadFromGenesisAlone(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	s.store(s.log, 31, 35)
	s.wantBlock(s.reader(), s.log, 33)
}

func TestEitherCopyOfACharterIsEnough(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	check(t, os.RemoveAll(s.file(string(charters))))
	s.wantBlock(s.reader(), s.log, 40)
}

func TestAReaderNeedsNoCharterBeforeAnAnchorThatCameLater(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(20)
	s.store(s.log, 20, 25) // the last round begins with it
	s.store(s.log, 26, 40)
	anchored := s.log.Anchor()
	for _, want := range []bool{false, true} {
		if had, err := s.KeepCharter(t.Context(), marker, s.log.Lineage, anchored); had != want || err != nil {
			t.Fatalf("the anchor was there: %v, %v", had, err)
		}
	}
	for _, h := range []ledger.Height{21, 40} {
		r := s.reader()
		if s.wantBlock(r, s.log, h); r.lineage.Has(s.log.Charters[0].Link()) {
			t.Errorf("to read block %d, it fetched every charter since genesis", h)
		}
		check(t, r.LearnLine(t.Context(), &s.log.Block(h).Header, 1))
		if _, gap := r.lineage.Gap(anchored.Hash(), ledger.Round{}); gap {
			t.Error("it cannot learn the charters before the anchor")
		}
	}
}

func TestFalseChartersHideNoTrueOne(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	forged := *s.log.Charter()
	forged.Anchor = new(ledger.Anchor)
	for range maxChartersTried + 1 {
		_, err := s.put(t.Context(), charters, nameAt(charterPlace(forged.Hash()), 0), &forged)
		check(t, err)
	}
	s.store(s.log, 31, 35)
	s.wantBlock(s.reader(), s.log, 33)
	if had, err := s.KeepCharter(t.Context(), marker, s.log.Lineage, s.log.Charter()); !had {
		t.Errorf("a node stores its charter over and over: %v", err)
	}
}

func TestAnEraIsFoundWithoutItsOwnObject(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	era := s.log.Fork()
	for range 5 {
		s.log.Append("given up")
	}
	s.store(s.log, 41, 45)
	for i := range era.Nodes {
		era.Nodes[i].Seat.Incarnation++
	}
	era.Open(era.ByRecovery(nil, era.Seat(0), era.Group(0, 1, 2), era.Group(0, 1, 2)))
	s.store(era, 41, 41)
	r := s.reader()
	_, err := r.FindEras(t.Context())
	check(t, err)
	if _, err := r.Read(t.Context(), 43, 1); !errors.Is(err, ErrNotArchived) {
		t.Errorf("reading a block that was given up: %v", err)
	}
}

func TestDamageAboveTheLastSoundBlockIsNotTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(s *sample, last *Segment)
		want string
	}{
		"nothing is lost":      {func(*sample, *Segment) {}, ""},
		"the evidence is lost": {func(s *sample, last *Segment) { s.lose(Evidence, last.Name) }, ""},
		"the evidence is lost, and the outlines have only their last block": {func(s *sample, last *Segment) {
			s.lose(Evidence, last.Name)
			s.lose(Outlines, last.outlines)
			_, err := s.put(s.Context(), Outlines, last.Name, outlinesOf{&Segment{Spans: Spans{*s.log.Span(20, 20)}.outlines()}})
			check(s.T, err)
		}, "the upload of blocks 16 to 20 is unfinished or damaged"},
		"the evidence is rotten, and the outlines are lost": {func(s *sample, last *Segment) {
			s.lose(Outlines, last.outlines)
			check(s.T, os.WriteFile(s.file(last.Name.path(Evidence)), make([]byte, last.Name.Bytes), 0o600))
		}, "object evidence/000000/000/000/020-16-"},
		"the last objects are cut short, as by a copy that was interrupted": {func(s *sample, last *Segment) {
			check(s.T, errors.Join(os.Truncate(s.file(last.Name.path(Evidence)), 9), os.Truncate(s.file(last.outlines.path(Outlines)), 9)))
		}, "object evidence/000000/000/000/020-16-"},
		"the evidence is lost, and the outlines are rotten": {func(s *sample, last *Segment) {
			s.lose(Evidence, last.Name)
			check(s.T, os.WriteFile(s.file(last.outlines.path(Outlines)), make([]byte, last.outlines.Bytes), 0o600))
		}, "object outlines/000000/000/000/020-16-"},
		"both copies of a charter are lost": {func(s *sample, _ *Segment) {
			s.lose(Evidence, s.names[1])
			check(s.T, os.RemoveAll(s.file(string(charters))))
		}, "the charter of block"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample(t, "file://"+t.TempDir()).fill(20)
			last, err := s.reader().Find(t.Context(), 20, EvidenceOnly)
			check(t, err)
			c.harm(s, last)
			r := s.reader()
			top, err := r.Top(t.Context())
			check(t, err)
			above, err := r.Above(t.Context(), top)
			check(t, err)
			if err := above.Err(top); (err == nil) != (c.want == "") || err == nil && top != 20 || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("above block %d: %v", top, err)
			}
		})
	}
}

func TestAnAuditorGetsTheChartersOfALostSegment(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	s.lose(Evidence, s.names[0])
	s.lose(Evidence, s.names[1])
	auditor := ledger.NewLineage(s.log.Genesis)
	check(t, ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error { return auditor.Add(e.Charters...) }))
	check(t, auditor.CheckCommit(s.log.Commit(11, 40)))
}

// The recovery's own object is not written yet. So only a charter tells of the era.
func TestAWithheldCharterDoesNotHideAnEra(t *testing.T) {
	var withhold atomic.Bool
	s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
		refuse := withhold.Load() && strings.Contains(r.URL.Path, "/charters/")
		if refuse {
			w.WriteHeader(http.StatusForbidden)
		}
		return refuse
	})).fill(40)
	s.storeEra()
	withhold.Store(true)
	r := s.reader()
	if _, err := r.FindEras(t.Context()); len(r.lineage.Recoveries()) == 0 && !errors.Is(err, ErrWithheld) {
		t.Errorf("the era is not found, and the reader is told: %v", err)
	}
}

// storeEra archives five more blocks, and the first block of an era that gives them up. The recovery gets no object of its own.
func (s *sample) storeEra() {
	era := s.log.Fork()
	for range 5 {
		s.log.Append("given up")
	}
	s.store(s.log, 41, 45)
	for i := range era.Nodes {
		era.Nodes[i].Seat.Incarnation++
	}
	era.Open(era.ByRecovery(nil, era.Seat(0), era.Group(0, 1, 2), era.Group(0, 1, 2)))
	s.store(era, 41, 41)
}

// The era's one segment lies far below the end of the branch that it gave up. Whichever of its objects is left, it shows.
func TestAnEraThatOnlyOldSegmentsShowIsFound(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address).fill(40)
		s.storeEra()
		for range maxGhostBlocks {
			s.log.Append("given up")
		}
		s.store(s.log, 46, 200)
		s.store(s.log, 201, s.log.Head().Height)
		for _, kind := range []Kind{charters, Evidence, Outlines} {
			objects, err := s.bucket.list(t.Context(), string(kind), string(kind), maxListed)
			check(t, err)
			for _, object := range objects {
				if n, _ := parseName(kind, object.name); n.Era == 1 {
					check(t, s.bucket.remove(t.Context(), object.name))
				}
			}
			r := s.reader()
			r.KeepToEras(false)
			_, err = r.FindEras(t.Context())
			if kind == charters {
				check(t, err)
				if _, err := r.Read(t.Context(), 201, 1); err == nil {
					t.Error("a reader is given a block that era 1 gave up")
				}
			} else if !errors.Is(err, ErrUnknownEra) {
				t.Errorf("with the era's %s lost too, the reader is told: %v", kind, err)
			}
		}
	})
}

func TestAnArchiveOfTheFirstLayoutIsRefusedUntouched(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	check(t, os.WriteFile(s.file(markerName), fmt.Appendf(nil, "%x\n", marker[:]), 0o600))
	_, findErr := s.reader().FindEras(t.Context())
	_, putErr := s.Put(t.Context(), marker, s.log.Lineage, Spans{*s.log.Span(1, 5)})
	check(t, s.Mark(t.Context(), marker))
	for _, err := range []error{ReadEvidence(t.Context(), s.address, s.log.ID, nil), findErr, putErr, s.CheckMarker(t.Context(), marker)} {
		if !errors.Is(err, ErrOldLayout) {
			t.Errorf("got %v", err)
		}
	}
	if files, err := os.ReadDir(s.file("")); len(files) != 1 {
		t.Errorf("it holds %v: %v", files, err)
	}
}

// A liar adds names of its own at the end of the branch that was given up.
func TestFalseObjectsAtOneHeightDoNotCutShortTheSearchForAnEra(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	s.storeEra()
	for range maxGhostBlocks {
		s.log.Append("given up")
	}
	s.store(s.log, 46, 200)
	last := s.store(s.log, 201, s.log.Head().Height)
	check(t, os.RemoveAll(s.file(string(charters))))
	for range 3 {
		_, err := s.put(t.Context(), Evidence, last, new(bodyList))
		check(t, err)
	}
	r := s.reader()
	r.KeepToEras(false)
	_, err := r.FindEras(t.Context())
	check(t, err)
	if _, err := r.Read(t.Context(), 201, 1); err == nil {
		t.Error("a reader is given a block that era 1 gave up")
	}
}
