package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Evidence is part of what an auditor needs. It holds no patient data.
type Evidence struct {
	Charters     []*ledger.Charter
	Proposals    []ledger.Proposal
	Certificates []ledger.Certificate
}

func (e *Evidence) Code(c *ledger.Codec) {
	ledger.Pointers(c, &e.Charters)
	ledger.List(c, &e.Proposals)
	ledger.List(c, &e.Certificates)
}

// MaxEvidenceBlocks bounds the proposals in one piece of evidence.
const MaxEvidenceBlocks = 2048

// Evidence returns the longest run of proposals that ends at heights.High, and
// the certificates that are kept for them. It leaves out the charters.
// The error is ErrMissing only if that proposal is known not to be here.
func (s *Store) Evidence(heights Range) (*Evidence, error) {
	proposals, err := s.readProposals(heights.Top(MaxEvidenceBlocks))
	if err != nil {
		return nil, err
	}
	e := new(Evidence)
	for _, p := range proposals {
		if p == nil {
			e.Proposals = nil
		} else {
			e.Proposals = append(e.Proposals, *p)
		}
	}
	if len(e.Proposals) == 0 {
		return nil, s.whyUnproven(heights.High)
	}
	e.Certificates, err = s.readCertificates(heightsOf(e.Proposals))
	return e, err
}

// whyUnproven returns the error for a height whose proposal a read did not yield.
func (s *Store) whyUnproven(h ledger.Height) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreadProven.Has(h) || s.Proven.Has(h) {
		return &disk.UnreadableError{What: fmt.Sprint("the evidence of block ", h)}
	}
	return ErrMissing
}

// Proposal returns the committed proposal at a height.
func (s *Store) Proposal(h ledger.Height) (*ledger.Proposal, error) {
	proven := s.Inventory().Proven.Has(h)
	proposals, err := s.readProposals(Range{Low: h, High: h})
	switch {
	case err != nil:
		return nil, err
	case proposals[0] != nil:
		return proposals[0], nil
	case proven: // damage comes in runs, and a repair can begin only from above the whole run
		_, err = s.readProposals(Range{Low: h, High: h + MaxEvidenceBlocks})
	}
	return nil, cmp.Or(err, ErrMissing)
}

// Header returns that of a committed block, durable or not, from the evidence or from the block itself.
func (s *Store) Header(h ledger.Height) (*ledger.Header, error) {
	s.mu.Lock()
	span := s.recent.read(h, allowance{})
	s.mu.Unlock()
	if span != nil {
		return &span.Blocks[0].Header, nil
	}
	if p, err := s.Proposal(h); err == nil {
		return &p.Header, nil
	}
	b, err := s.ReadBlock(h)
	if err != nil {
		return nil, err
	}
	return &b.Header, nil
}

// readProposals makes a hole of each one that should be there and is not.
func (s *Store) readProposals(heights Range) ([]*ledger.Proposal, error) {
	proven := s.Inventory().Proven
	proposals, err := lookUp(s, s.proposals, s.unfiled.proposals, heights)
	var damaged Ranges
	for i, p := range proposals {
		if h := heights.Low + ledger.Height(i); p == nil && proven.Has(h) {
			damaged = damaged.With(Range{Low: h, High: h})
		}
	}
	s.suspect(s.provenClaim(), damaged...)
	return proposals, disk.UnlessUnreadable(err)
}

func (s *Store) readCertificates(heights Range) ([]ledger.Certificate, error) {
	s.mu.Lock()
	live := s.Cursors[disk.LiveJournal].Last
	fill := s.Cursors[disk.FillJournal].Last
	all := append(slices.Clone(s.unfiled.certificates), &live, &fill)
	s.mu.Unlock()
	for p := pageOf(heights.Low); p <= pageOf(heights.High); p++ {
		filed, _, err := disk.ReadItems[ledger.Certificate](s.folder, certificatesFile(p))
		if disk.UnlessUnreadable(err) != nil {
			return nil, err
		}
		all = append(all, filed...)
	}
	var found []ledger.Certificate
	for _, c := range all {
		if heights.Has(c.Tip.Height) {
			found = append(found, *c)
		}
	}
	slices.SortFunc(found, func(a, b ledger.Certificate) int { return cmp.Compare(a.Tip.Height, b.Tip.Height) })
	return slices.CompactFunc(found, func(a, b ledger.Certificate) bool { return a.Tip == b.Tip }), nil
}

// FillEvidence makes durable some consecutive proposals, and certificates for
// them, which the caller has verified. It refuses those of another branch than this disk's.
func (s *Store) FillEvidence(e *Evidence) error {
	work := newUnfiled()
	for i := range e.Proposals {
		work.proposals[e.Proposals[i].Height] = &e.Proposals[i]
	}
	for i := range e.Certificates {
		work.certificates = append(work.certificates, &e.Certificates[i])
	}
	return s.withFiles(func() error {
		if err := s.checkJoin(e.Proposals); err != nil {
			return err
		}
		if err := s.fileEvidence(work.proposals, work.certificates); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.Proven = s.Proven.With(heightsOf(e.Proposals))
		s.changed = true
		return nil
	})
}

// Locate returns the height of the committed block that has an entry at p.
func (s *Store) Locate(p ledger.Position) (ledger.Height, error) {
	s.mu.Lock()
	h, ok := s.recent.locate(p)
	proven := s.Proven
	s.mu.Unlock()
	if ok {
		return h, nil
	}
	for _, r := range slices.Backward(proven) {
		var last *ledger.Proposal // the lowest seen that ends after p
		var failure error
		sort.Search(r.Len(), func(i int) bool {
			proposal, err := s.Proposal(r.Low + ledger.Height(i))
			failure = cmp.Or(failure, err)
			if err != nil || proposal.End() <= p {
				return false
			}
			last = proposal
			return true
		})
		if last != nil && last.First <= p {
			return last.Height, nil
		} else if failure != nil {
			return 0, failure
		}
	}
	return 0, ErrMissing
}

// eachEvidence visits every run of proposals, among the heights, that the evidence files or the journals hold.
func (s *Store) eachEvidence(heights Ranges, visit func(*Evidence) error) error {
	sizes, err := s.folder.List(evidenceDir)
	if err != nil {
		return err
	}
	var extent Ranges
	for base, size := range sizes {
		var p page
		if _, err := fmt.Sscanf(base, "%d."+s.proposals.suffix, &p); err == nil {
			extent = extent.With(p.heights()).Without(s.proposals.beyond(p, size))
		}
	}
	for h := range s.unfiled.proposals {
		extent = extent.With(Range{Low: h, High: h})
	}
	for _, unwanted := range heights.Holes(EveryHeight) {
		extent = extent.Without(unwanted)
	}
	for _, rest := range extent {
		for ; rest.Len() > 0; rest.Low += MaxEvidenceBlocks {
			part := rest.Bottom(MaxEvidenceBlocks)
			e := new(Evidence)
			proposals, err := lookUp(s, s.proposals, s.unfiled.proposals, part)
			if err != nil {
				return err
			}
			for _, p := range proposals {
				if p != nil {
					e.Proposals = append(e.Proposals, *p)
				}
			}
			if e.Certificates, err = s.readCertificates(part); err != nil {
				return err
			}
			if err := visit(e); err != nil {
				return err
			}
		}
	}
	return nil
}

// findEvidence works out Proven from the files, when the catalog is lost.
func (s *Store) findEvidence() error {
	return s.eachEvidence(Ranges{EveryHeight}, func(e *Evidence) error {
		for i := range e.Proposals {
			s.Proven = s.Proven.With(heightsOf(e.Proposals[i : i+1]))
		}
		return nil
	})
}

// ReadEvidence hands visit the evidence in a data folder, piece by piece: the
// charters, the committed proposals by height, and last those of undecided
// blocks. It changes nothing, so the folder may be in use. Nothing is verified,
// and what is damaged is left out.
func ReadEvidence(dir string, log ledger.Hash, visit func(*Evidence) error) error {
	return ReadSelection(dir, log, nil, visit)
}
