package archive

import (
	"os"
	"testing"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func unsyncedSample(t *testing.T) *sample {
	s := newSample(t, "file://"+t.TempDir())
	s.bucket.(*folder).sync = func(*os.File) error { return nil }
	return s
}

// lookUp reads one block, as a lookup does for each of its entries.
func (s *sample) lookUp(r *Reader, h ledger.Height) error {
	span, err := r.ReadSome(s.Context(), h, 1, everyPack)
	if err == nil && (s.log.Lineage.CheckSpan(span) != nil || span.Blocks[0].Proposal != s.log.Block(h).Proposal || !span.Blocks[0].Whole()) {
		s.Errorf("block %d is not the log's, or not whole", h)
	}
	return err
}

// A patient has an entry in each of more segments than the cache holds.
func TestALookupThatIsRepeatedChecksNoSignatureAgain(t *testing.T) {
	const first, last = 21, 21 + keptOutlines + 2 // all of one round
	s := unsyncedSample(t).fill(first - 1)
	for h := ledger.Height(first); h <= last+1; h++ {
		s.store(s.log, h, h)
	}
	r := s.reader()
	for h := ledger.Height(first); h <= last; h++ {
		check(t, s.lookUp(r, h))
	}
	r.lineage.Charter(s.log.Block(first).Charter).Acceptors = nil // so any certificate that is checked now fails
	for h := ledger.Height(first); h <= last; h++ {
		check(t, s.lookUp(r, h))
	}
	if err := s.lookUp(r, last+1); !Lacks(err) {
		t.Errorf("a segment that was never verified gives %v", err)
	}
}

func TestASegmentThatWasVerifiedIsNotBelievedOnceItsBytesChange(t *testing.T) {
	for _, kind := range []Kind{Evidence, Outlines} {
		s := unsyncedSample(t).fill(5)
		r := s.reader()
		r.NeedsEvidence = true // so that no other copy will do
		p, err := r.Get(t.Context(), s.names[0], WithBodies)
		check(t, err)
		file := s.file(map[Kind]Name{Evidence: p.Name, Outlines: p.outlines}[kind].path(kind))
		data, err := os.ReadFile(file)
		check(t, err)
		data[len(data)/2] ^= 1
		check(t, os.Remove(file))
		check(t, os.WriteFile(file, data, 0o600))
		if _, err := r.Get(t.Context(), s.names[0], WithBodies); !Lacks(err) {
			t.Errorf("with altered %s, the error is %v", kind, err)
		}
	}
}

// The first of these certificates is not kept as evidence, so only the check of the outlines meets it.
func TestAVerifiedSegmentVouchesForNoOtherOfItsBlocks(t *testing.T) {
	s := unsyncedSample(t).fill(5)
	r := s.reader()
	_, err := r.Get(t.Context(), s.names[0], WithOutlines)
	check(t, err)
	for _, forged := range []int{1, 4} {
		var spans Spans
		for h := ledger.Height(1); h <= 5; h++ {
			spans = append(spans, *s.log.Span(h, h))
		}
		votes := &spans[forged].Certificate.Votes
		*votes = append([]ledger.Vote{{By: (*votes)[0].By}}, (*votes)[1:]...)
		name, err := s.Put(t.Context(), marker, s.log.Lineage, spans)
		check(t, err)
		for range 2 {
			if _, err := r.Get(t.Context(), name, WithOutlines); !Lacks(err) {
				t.Errorf("with certificate %d forged, the error is %v", forged, err)
			}
		}
	}
}

func TestASegmentThatWasVerifiedIsGivenUpByALaterEra(t *testing.T) {
	s := unsyncedSample(t).fill(40)
	era := s.log.Fork()
	s.log.Append("given up")
	name := s.store(s.log, 41, 41)
	r := s.reader()
	_, err := r.Get(t.Context(), name, WithOutlines)
	check(t, err)
	for i := range era.Nodes {
		era.Nodes[i].Seat.Incarnation++
	}
	check(t, r.lineage.Add(era.ByRecovery(nil, era.Seat(0), era.Group(0, 1, 2), era.Group(0, 1, 2))))
	if _, err := r.Get(t.Context(), name, WithOutlines); !Lacks(err) {
		t.Errorf("the error is %v", err)
	}
}

func TestWhatWasVerifiedIsBounded(t *testing.T) {
	var v verified
	for h := range ledger.Height(maxVerified + 1) {
		v.add(segmentObject{Name{Range: disk.Range{Low: h, High: h}}, Evidence})
	}
	if len(v.objects) > maxVerified {
		t.Errorf("%d objects are remembered", len(v.objects))
	}
}
