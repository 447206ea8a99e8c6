package archive

import (
	"errors"
	"os"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

func TestEntriesWhoseEvidenceIsLostAreRead(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address).fill(20)
		for _, n := range s.names {
			s.lose(Evidence, n)
			s.wantBlock(s.reader(), s.log, n.Low)
			s.wantBlock(s.reader(), s.log, n.High)
		}
		if last, err := s.reader().Last(t.Context()); last == nil || last.Height != 20 {
			t.Errorf("the archive ends at %v: %v", last, err)
		}
		if h, err := s.reader().Locate(t.Context(), s.log.Block(12).First, 20); h != 12 {
			t.Errorf("block 12's entry is located in block %d: %v", h, err)
		}
		first := s.log.Block(12).First
		some, err := s.reader().ReadSome(t.Context(), 12, 1, func(_ *ledger.Listing, at ledger.Position) bool { return at == first })
		if check(t, err); some.Blocks[0].Packs[0].CheckHashes() != nil {
			t.Error("a read of one pack lacks its body")
		}
		strict := s.reader()
		strict.NeedsEvidence = true
		if _, err := strict.Read(t.Context(), 12, 1); !Lacks(err) {
			t.Errorf("a reader that needs the evidence is told: %v", err)
		}
	})
}

// No evidence vouches for these objects, so each must be judged by itself.
func TestFalseOutlinesAndBodiesAreNotSalvaged(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	for name, lie := range map[string]func(p *Segment, bodies bodyList){
		"no blocks":             func(p *Segment, _ bodyList) { p.Spans = nil },
		"an empty span":         func(p *Segment, _ bodyList) { p.Spans = append(p.Spans, ledger.Span{}) },
		"a block short":         func(p *Segment, _ bodyList) { p.Spans = p.Spans[1:] },
		"a false header":        func(p *Segment, _ bodyList) { p.Spans[1].Blocks[0].Time++ },
		"an unsigned block":     func(p *Segment, _ bodyList) { p.Spans[1].Blocks[0].Signature[0]++ },
		"a span not certified":  func(p *Segment, _ bodyList) { p.Spans[0].Certificate.Votes = nil },
		"the end not certified": func(p *Segment, _ bodyList) { p.Spans[3].Certificate.Votes = nil },
		"false control records": func(p *Segment, _ bodyList) { p.Spans[0].Blocks[0].Records = []byte("x") },
		"a false era":           func(p *Segment, _ bodyList) { p.Name.Era++ },
		"bodies swapped":        func(_ *Segment, bodies bodyList) { slices.Reverse(bodies) },
	} {
		check(t, os.RemoveAll(s.file(string(Outlines))))
		check(t, os.RemoveAll(s.file(string(Bodies))))
		p, bodies := new(Segment), bodyList{}
		for h := ledger.Height(6); h <= 9; h++ {
			whole := Spans{*s.log.Span(h, h)}
			for _, l := range whole.listings() {
				bodies = append(bodies, l.Body)
				p.sizes = append(p.sizes, uint64(len(l.Body)))
			}
			p.Spans = append(p.Spans, whole.outlines()...)
		}
		check(t, p.describe(s.log.Lineage))
		lie(p, bodies)
		_, err := s.put(t.Context(), Bodies, p.Name, &bodies)
		check(t, err)
		_, err = s.put(t.Context(), Outlines, p.Name, outlinesOf{p})
		check(t, err)
		if _, err := NewReader(s.Archive, s.log.Lineage.Branch()).Read(t.Context(), 7, 1); !Lacks(err) {
			t.Errorf("%s: %v", name, err)
		}
		s.lose(Evidence, s.store(s.log, 6, 9))
		s.wantBlock(s.reader(), s.log, 7)
	}
}

// An audit reads no outlines, and the acceptors store again only their own branch. So a liar need only leave the evidence out.
func TestKnownBugAnAuditMissesABranchThatHasOnlyOutlines(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	ghost := s.log.Fork()
	ghost.Append("certified, and then left out")
	s.lose(Evidence, s.store(ghost, 41, 41))
	s.wantBlock(s.reader(), ghost, 41)
	unseen := errors.New("a reader is given block 41, and an audit is not")
	check(t, ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error {
		if slices.Contains(e.Proposals, ghost.Head()) {
			unseen = nil
		}
		return nil
	}))
	knownbug.Expect(t, unseen, "an audit is not")
}
