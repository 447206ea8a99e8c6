package store

import (
	"slices"

	"example.com/kestrel/internal/storage/disk"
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

// A Chain is consecutive blocks that one hash, that of the last, shows to be
// committed. Unlike a span it need not end on a certified block.
type Chain struct {
	Blocks       []*ledger.Block
	Certificates []ledger.Certificate // of some of them, in order
}

func (c *Chain) Code(codec *ledger.Codec) {
	ledger.Pointers(codec, &c.Blocks)
	ledger.List(codec, &c.Certificates)
}

// A chain leaves out certificates that are closer together than both of these,
// because each costs its receiver several signature checks.
const (
	certificateBlocks = 16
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
	for i, bytes := len(read.blocks)-1, 0; i >= 0 && read.blocks[i] != nil; i-- {
		b := read.blocks[i]
		chain.Blocks = append(chain.Blocks, b)
		if read.places[i].certified() && (b.Round != kept.Round || kept.Height-b.Height >= certificateBlocks || bytes >= certificateBytes) {
			if certificate, err := s.readCertificate(&read, i); err != nil {
				return nil, err
			} else if certificate != nil {
				chain.Certificates, kept, bytes = append(chain.Certificates, *certificate), certificate.Tip, 0
			}
		}
		bytes += WholeBytes(b)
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
		locations, hash, maxBytes = append(locations, u.At), u.Proposal.Parent, maxBytes-int(u.At.Length)
	}
	s.mu.Unlock()
	blocks, err := s.readBlocks(locations)
	if err != nil {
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
// undecided blocks here that lead up to it are adopted.
func (s *Store) Fill(chain *Chain) error {
	return s.withFiles(func() error {
		if s.fill.Segment() == (disk.SegmentID{}) || s.fill.Offset() >= s.pool.SegmentBytes {
			s.fillNumber++
			next, err := s.pool.New(disk.FillJournal, s.fillNumber)
			if err != nil {
				return err
			}
			s.fill.Roll(next)
		}
		var span ledger.Span
		certificates := chain.Certificates
		for i, b := range chain.Blocks {
			s.fill.addBlock(b)
			span.Blocks = append(span.Blocks, b)
			if len(certificates) > 0 && certificates[0].Tip.Height == b.Height {
				span.Certificate, certificates = certificates[0], certificates[1:]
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
