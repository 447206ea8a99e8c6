package archive

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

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
			for _, l := range whole.listings(maxHeight) {
				bodies = append(bodies, l.Body)
				p.sizes = append(p.sizes, uint64(len(l.Body)))
			}
			p.Spans = append(p.Spans, whole.outlines()...)
		}
		check(t, p.describe(s.log.Lineage))
		lie(p, bodies)
		_, err := s.put(t.Context(), Bodies, p.Name, bodiesOf{p, bodies})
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

// The acceptors store again only their own branch, so nothing gives a liar's outlines their evidence.
func TestAnAuditSeesABranchThatHasOnlyOutlines(t *testing.T) {
	for name, falseEvidence := range map[string]bool{"no evidence": false, "evidence that names them, and is of other blocks": true} {
		t.Run(name, func(t *testing.T) {
			s := newSample(t, "file://"+t.TempDir()).fill(40)
			ghost := s.log.Fork()
			ghost.Append("certified, and then left out")
			ghost.Open(ghost.ByYield(ghost.Seat(1), ghost.Group(0, 1, 2)))
			p, err := s.getEvidence(t.Context(), s.store(ghost, 41, 42))
			check(t, err)
			s.lose(Evidence, p.Name)
			if falseEvidence {
				p.Evidence.Charters = nil
				p.Evidence.Proposals[0].Time++
				_, err = s.put(t.Context(), Evidence, p.Name, p)
				check(t, err)
			}
			s.wantBlock(s.reader(), ghost, 41)
			auditor := ledger.NewLineage(s.log.Genesis)
			seen := false
			check(t, ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error {
				if slices.Contains(e.Proposals, ghost.Block(41).Proposal) {
					seen = auditor.CheckCommit(&ledger.Commit{Proposals: e.Proposals, Certificate: e.Certificates[len(e.Certificates)-1]}) == nil
				}
				return auditor.Add(e.Charters...)
			}))
			if !seen {
				t.Error("a reader is given block 41, and an audit is not")
			}
		})
	}
}

func TestAnAuditorWithNoRightToTheOutlinesGetsAllTheEvidence(t *testing.T) {
	for name, refused := range map[string]func(*http.Request) string{
		"no listing": func(r *http.Request) string { return r.URL.Query().Get("prefix") },
		"no reading": func(r *http.Request) string { return r.URL.Path },
	} {
		for _, status := range []int{http.StatusForbidden, http.StatusTeapot} {
			t.Run(fmt.Sprint(name, " ", status), func(t *testing.T) {
				s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
					refuse := r.Method == http.MethodGet && strings.Contains(refused(r), "/outlines/")
					if refuse {
						w.WriteHeader(status)
					}
					return refuse
				})).fill(10)
				audited := 0
				err := ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error {
					audited += len(e.Proposals)
					return nil
				})
				// An outage must not pass for a want of rights.
				if audited != 10 || err == nil || errors.Is(err, ErrOutlinesUnread) != (status == http.StatusForbidden) {
					t.Errorf("an audit gets %d blocks of 10, and is told: %v", audited, err)
				}
			})
		}
	}
}

// An uploader that left out the second copy would make one lost object fatal again.
func TestASegmentWhoseBodiesLackTheirOutlinesIsRefused(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(5)
	p, err := s.reader().Find(t.Context(), 3, WithBodies)
	check(t, err)
	var bodies bodyList
	for _, l := range p.Spans.listings(maxHeight) {
		bodies = append(bodies, l.Body)
	}
	for copied, want := range map[*Segment]error{p: nil, new(Segment): ErrDamaged} {
		p.bodies, err = s.put(t.Context(), Bodies, p.Name, bodiesOf{copied, bodies})
		check(t, err)
		name, err := s.put(t.Context(), Evidence, p.Name, p)
		check(t, err)
		if _, err := s.reader().Get(t.Context(), name, WithBodies); !errors.Is(err, want) {
			t.Errorf("want %v, and got %v", want, err)
		}
	}
}

func TestASegmentWithOnlyItsBodiesLeftIsNotTheEnd(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(20)
	p, err := s.reader().Find(t.Context(), 20, EvidenceOnly)
	check(t, err)
	s.lose(Evidence, p.Name)
	s.lose(Outlines, p.outlines)
	if _, err := s.reader().Read(t.Context(), 18, 1); !Lacks(err) {
		t.Errorf("a plain reader is given a block that an audit would not see: %v", err)
	}
	above, err := s.reader().Above(t.Context(), 15)
	if check(t, err); above.Committed == nil || above.Committed.Height != 20 {
		t.Errorf("above block 15: %v", above.Err(15))
	}
	check(t, os.WriteFile(s.file(p.bodies.path(Bodies)), make([]byte, p.bodies.Bytes), 0o600))
	above, err = s.reader().Above(t.Context(), 15)
	if check(t, err); above.Doubt == nil {
		t.Error("rotten bodies pass for the end")
	}
}
