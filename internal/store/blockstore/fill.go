package blockstore

import (
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// An Inventory says what is durable on the disk.
type Inventory struct {
	Top    ledger.Tip // the highest committed block
	Held   Ranges     // the committed heights that have their blocks
	Proven Ranges     // those that have their evidence
}

// Inventory is cheap. It counts what is not known to be damaged: see Check and Scrub.
func (s *Store) Inventory() Inventory {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Inventory{s.Top.Tip, s.Held, s.Proven}
}

// BelowHoles returns the last height of each run of committed blocks, durable or not, that has a hole above it.
func (s *Store) BelowHoles() (heights []ledger.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	runs := Inventory{Held: s.Held, Proven: s.Proven}.Runs()
	top := s.Top.Tip.Height
	for _, span := range s.recent.spans[len(s.recent.spans)-s.recent.unsynced:] {
		runs = runs.With(Range{Low: span.Blocks[0].Height, High: span.Certificate.Tip.Height})
		top = max(top, span.Certificate.Tip.Height)
	}
	for _, run := range runs {
		if run.High < top {
			heights = append(heights, run.High)
		}
	}
	return heights
}

// Unbroken returns the last committed height, durable or not, and those below it down to the first of which
// this disk has neither block nor evidence. Each of these blocks is the parent of the next.
// The range is empty if the last block itself is lost.
func (s *Store) Unbroken() Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	unsynced := s.recent.spans[len(s.recent.spans)-s.recent.unsynced:]
	top := s.Top.Tip.Height
	if n := len(unsynced); n > 0 {
		top = max(top, unsynced[n-1].Certificate.Tip.Height)
	}
	low := top + 1
	for _, span := range slices.Backward(unsynced) {
		if span.Certificate.Tip.Height+1 >= low {
			low = min(low, span.Blocks[0].Height)
		}
	}
	for {
		below, ok := s.Proven.Around(low - 1)
		if !ok {
			below, ok = s.Held.Around(low - 1)
		}
		if !ok {
			return Range{Low: low, High: top}
		}
		low = below.Low
	}
}

// A Chain is consecutive blocks that one hash, that of the last, shows to be
// committed. Unlike a span it need not end on a certified block.
type Chain struct {
	Blocks       []*ledger.Block
	Certificates []ledger.Certificate // of some of them, in order
}

// Evidence returns the chain's proposals and certificates.
func (c *Chain) Evidence() *Evidence {
	e := &Evidence{Certificates: c.Certificates}
	for _, b := range c.Blocks {
		e.Proposals = append(e.Proposals, b.Proposal)
	}
	return e
}

func (c *Chain) Code(codec *ledger.Codec) {
	ledger.Pointers(codec, &c.Blocks)
	ledger.List(codec, &c.Certificates)
}

// A chain leaves out certificates that are closer together than both of these,
// because each costs its receiver several signature checks.
const (
	certificateWeight = 16 * ledger.MaxSpanBytes / ledger.MaxSpanBlocks // of 16 small blocks
	certificateBytes  = 2 << 20
)

// ReadChain returns the block at heights.High with the given hash, and as many
// of its ancestors within heights as are here and fit in about maxBytes. The
// blocks may be undecided here: the caller's hash is what commits them.
func (s *Store) ReadChain(heights Range, hash ledger.Hash, maxBytes int) (*Chain, error) {
	held, ok := s.Inventory().Held.Around(heights.High)
	if !ok {
		return s.readUndecided(heights, hash, maxBytes)
	}
	read, err := s.readDown(Range{Low: max(held.Low, heights.Low), High: heights.High}, maxBytes)
	if err != nil {
		return nil, err
	}
	chain := new(Chain)
	var kept ledger.Tip
	bytes, weight := 0, 0 // since the certificate that was kept
	for i := len(read.blocks) - 1; i >= 0 && read.blocks[i] != nil; i-- {
		b := read.blocks[i]
		chain.Blocks = append(chain.Blocks, b)
		if read.places[i].certified() && (b.Round != kept.Round || weight >= certificateWeight || bytes >= certificateBytes) {
			if certificate, err := s.readCertificate(&read, i); err != nil {
				return nil, err
			} else if certificate != nil {
				chain.Certificates = append(chain.Certificates, *certificate)
				kept = certificate.Tip
				bytes, weight = 0, 0
			}
		}
		bytes += WholeBytes(b)
		weight += b.Weight()
	}
	if len(chain.Blocks) == 0 || chain.Blocks[0].Hash() != hash {
		return nil, ErrMissing
	}
	slices.Reverse(chain.Blocks)
	slices.Reverse(chain.Certificates)
	return chain, nil
}

func (s *Store) readUndecided(heights Range, hash ledger.Hash, maxBytes int) (*Chain, error) {
	var locations []location
	s.mu.Lock()
	for h := heights.High; heights.Has(h) && maxBytes > 0; h-- {
		u := s.findNamed(h, hash)
		if u == nil {
			break
		}
		locations = append(locations, u.At)
		hash = u.Proposal.Parent
		maxBytes -= int(u.At.Length)
	}
	s.mu.Unlock()
	blocks, err := s.readBlocks(locations)
	if disk.UnlessUnreadable(err) != nil {
		return nil, err
	}
	if damaged := slices.Index(blocks, nil); damaged >= 0 {
		blocks = blocks[:damaged]
	}
	if len(blocks) == 0 {
		return nil, ErrMissing
	}
	slices.Reverse(blocks)
	return &Chain{Blocks: blocks}, nil
}

// Fill makes durable a chain that the caller has verified to be committed. Any
// undecided blocks here that lead up to it are adopted. It refuses a chain of another branch than this disk's.
func (s *Store) Fill(chain *Chain) error {
	return s.withFiles(func() error {
		if err := s.checkJoin(s.withAdopted(chain.Evidence().Proposals)); err != nil {
			return err
		}
		if _, err := s.pool.RollIfDue(&s.fill.Journal, disk.FillJournal); err != nil {
			return err
		}
		var span ledger.Span
		certificates := s.withTop(chain)
		for i, b := range chain.Blocks {
			s.fill.addBlock(b)
			span.Blocks = append(span.Blocks, b)
			if len(certificates) > 0 && certificates[0].Tip.Height == b.Height {
				span.Certificate = certificates[0]
				certificates = certificates[1:]
			} else if i < len(chain.Blocks)-1 {
				continue
			}
			s.fill.addCommit(&span)
			span = ledger.Span{}
		}
		events, err := s.fill.sync()
		if err != nil {
			return err
		}
		s.applyFill(events)
		return nil
	})
}

// withTop returns a chain's certificates, and the highest block's if the chain ends there without it. A read must end on
// a certificate, so a mended top block with none could never be read, and no later block need ever come.
func (s *Store) withTop(chain *Chain) []ledger.Certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	has := slices.ContainsFunc(chain.Certificates, func(c ledger.Certificate) bool { return c.Tip.Height == s.Top.Tip.Height })
	if has || len(s.Top.Votes) == 0 || len(chain.Blocks) == 0 || chain.Blocks[len(chain.Blocks)-1].Hash() != s.Top.Tip.Hash {
		return chain.Certificates
	}
	return append(slices.Clip(chain.Certificates), s.Top)
}

// applyFill lets go of the lock after each commit, so that a vote waits for no more than one.
func (s *Store) applyFill(events []event) {
	for len(events) > 0 {
		n := slices.IndexFunc(events, func(e event) bool { return e.kind == kindCommit }) + 1
		s.mu.Lock()
		for i := range n {
			s.apply(&events[i])
		}
		s.changed = true
		s.mu.Unlock()
		events = events[n:]
	}
}
