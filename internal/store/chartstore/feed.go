package chartstore

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A light node has no other copy of the log, so its store ends in one unbroken run of blocks, with all that its hospital is owed of each.
// The run's base is the block at the floor, of which the store may have only the header. Below the run are the earlier blocks: see earlier.go.
// There are two more kinds of record:
//
//	kind 5, at position 0: the leader's signature, and where the block stands in the hospital's tally
//	kind 6, at position 0: the witness of a root, at each epoch's last block, and at some others
//
// Only the last block of each write has a commit. An earlier block's commit is the headers up to there, and then that one.
const (
	fedRecord = coverageRecord + 1 + iota
	witnessRecord
)

// feed makes one write of a store that a feed fills. No record of such a store is above its tip.
func (s *Store) feed(change func(*Coverage, *pebble.Batch) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	c, batch := s.edit(), s.db.NewBatch()
	_ = s.check(change(c, batch)) // save then refuses
	s.top = c.Tip.Height
	return s.save(c, batch)
}

// A fedBlock is the value of a fedRecord.
type fedBlock struct {
	signature ledger.Signature
	lastOwing ledger.Height // the block whose record has the chain at this one; 0 if that chain is zero
	chain     owed.Chain    // zero unless lastOwing is this block
}

func (f *fedBlock) Code(c *ledger.Codec) {
	f.signature.Code(c)
	ledger.Varint(c, &f.lastOwing)
	owes := len(f.chain.Last) > 0
	c.Bool(&owes)
	if owes {
		f.chain.Code(c)
	}
}

// A Page is consecutive blocks, with all their owed entries in some range of positions.
type Page struct {
	Commit   ledger.Commit // it may go on beyond the page
	Blocks   int           // at least one
	Receipts []ledger.Receipt
}

// Last returns the page's last block.
func (p *Page) Last() *ledger.Header { return &p.Commit.Proposals[p.Blocks-1].Header }

// Begin begins a new run, from a witnessed block above the tip. The chain is the hospital's at that block. The complete blocks stay.
func (s *Store) Begin(log ledger.Hash, w *owed.Witness, chain owed.Chain) error {
	if err := s.setAside(s.Coverage().settled()); err != nil {
		return err
	}
	return s.feed(func(c *Coverage, batch *pebble.Batch) error {
		base := &w.Commit.Proposals[0]
		out := recordWriter{batch: batch, err: batch.DeleteRange(keyOf(c.settled()+1, 0, headerRecord), keyOf(Top, 0, headerRecord), nil)}
		c.Log, c.Tip, c.Floor = log, base.Header, base.Height
		out.set(keyOf(base.Height, 0, headerRecord), ledger.Marshal(&base.Header))
		out.set(keyOf(base.Height, 0, commitRecord), ledger.Marshal(&w.Commit))
		out.addBase(base.Height, base.Signature, chain)
		out.addWitness(c, w)
		return out.err
	})
}

func (w *recordWriter) addBase(height ledger.Height, signature ledger.Signature, chain owed.Chain) {
	fed := fedBlock{signature: signature, chain: chain}
	if len(chain.Last) > 0 {
		fed.lastOwing = height
	}
	w.set(keyOf(height, 0, fedRecord), ledger.Marshal(&fed))
}

// Extend adds a page that follows the tip, and has every owed entry of its blocks. If w is not nil, it is of the page's last block.
// The two are one write, so no crash leaves a witness without the entries that it covers.
func (s *Store) Extend(log ledger.Hash, p *Page, w *owed.Witness) error {
	var last fedBlock
	var chain owed.Chain
	if !s.read(func(r *reader) (err error) {
		last, chain, err = r.chainAt(s.Coverage().Tip.Height)
		return err
	}) {
		return s.cause(nil)
	}
	return s.feed(func(c *Coverage, batch *pebble.Batch) error {
		out := recordWriter{batch: batch}
		receipts, lastOwing := p.Receipts, last.lastOwing
		for i := range p.Commit.Proposals[:p.Blocks] {
			block := &p.Commit.Proposals[i]
			if owed.IsEpochEnd(block.Height - 1) {
				chain, lastOwing = owed.Chain{}, 0
			}
			out.set(keyOf(block.Height, 0, headerRecord), ledger.Append(out.value[:0], &block.Header))
			fed := fedBlock{signature: block.Signature, lastOwing: lastOwing}
			if positions := out.addEntries(&block.Header, receipts); len(positions) > 0 {
				receipts, chain, lastOwing = receipts[len(positions):], chain.Add(positions), block.Height
				fed.lastOwing, fed.chain = lastOwing, chain
			}
			out.set(keyOf(block.Height, 0, fedRecord), ledger.Append(out.value[:0], &fed))
		}
		c.Log, c.Tip = log, *p.Last()
		out.set(keyOf(c.Tip.Height, 0, commitRecord), ledger.Marshal(&ledger.Commit{Proposals: p.Commit.Proposals[p.Blocks-1:], Certificate: p.Commit.Certificate}))
		if w != nil {
			out.addWitness(c, w)
		}
		return out.err
	})
}

// addEntries writes those of the first receipts that are of one block, and returns their positions.
func (w *recordWriter) addEntries(block *ledger.Header, receipts []ledger.Receipt) (positions owed.Positions) {
	for i := 0; i < len(receipts) && receipts[i].Position < block.End(); i++ {
		r := &receipts[i]
		offset, _ := r.Pack.Skips.Find(r.Index)
		if i == 0 || r.Pack != receipts[i-1].Pack {
			w.set(keyOf(block.Height, r.Position-ledger.Position(offset), placementRecord), ledger.Append(w.value[:0], r.Pack))
		}
		w.set(keyOf(block.Height, r.Position, entryRecord), ledger.Append(w.value[:0], &storedEntry{r, offset}))
		positions = append(positions, r.Position)
	}
	return positions
}

func (w *recordWriter) addWitness(c *Coverage, witness *owed.Witness) {
	w.set(keyOf(witness.Root.Height, 0, witnessRecord), ledger.Marshal(witness))
	if witness.Root.Height > c.Floor {
		c.Complete = c.Complete.With(disk.Range{Low: c.Floor + 1, High: witness.Root.Height})
	}
}

// CutTo drops the blocks above a witness of the run. With no witness it empties the store.
func (s *Store) CutTo(w *owed.Witness) error {
	return s.feed(func(c *Coverage, batch *pebble.Batch) error {
		if w == nil {
			*c = Coverage{}
			return batch.DeleteRange(keyOf(0, 0, headerRecord), keyOf(Top, 0, headerRecord), nil)
		}
		out := recordWriter{batch: batch, err: c.cutAbove(w.Block(), batch)}
		out.addWitness(c, w)
		return out.err
	})
}

func (v *Coverage) cutAbove(tip *ledger.Header, batch *pebble.Batch) error {
	v.Tip = *tip
	v.lose(disk.Range{Low: tip.Height + 1, High: Top})
	return batch.DeleteRange(keyOf(tip.Height+1, 0, headerRecord), keyOf(Top, 0, headerRecord), nil)
}

// NewestWitness returns the last that was written in the run, or nil.
func (s *Store) NewestWitness() *owed.Witness {
	c := s.Coverage()
	lowest := max(c.Floor, ledger.Height(ledger.FeedEpochOf(max(c.Tip.Height, 1)))*ledger.FeedEpoch, 1) // each epoch's end has one
	for height := c.Tip.Height; height >= lowest; height-- {
		if w := s.WitnessAt(height); w != nil {
			return w
		}
	}
	return nil
}

// WitnessAt returns that of a block, or nil.
func (s *Store) WitnessAt(height ledger.Height) (w *owed.Witness) {
	ok := s.read(func(r *reader) error {
		value := r.seek(keyOf(height, 0, witnessRecord))
		if value == nil {
			return nil
		}
		w = new(owed.Witness)
		return ledger.Unmarshal(value, w)
	})
	if !ok {
		return nil
	}
	return w
}

// ErrNotFed reports a block that is neither complete nor in the run.
var ErrNotFed = errors.New("this node's store lacks the block")

func (r *reader) fed(height ledger.Height) (f fedBlock, err error) {
	if height > 0 {
		err = ledger.Unmarshal(r.seek(keyOf(height, 0, fedRecord)), &f)
	}
	return f, err
}

// chainAt returns a block's record, and the hospital's chain at that block.
func (r *reader) chainAt(height ledger.Height) (f fedBlock, _ owed.Chain, err error) {
	if f, err = r.fed(height); err != nil || f.lastOwing == height {
		return f, f.chain, err
	}
	owing, err := r.fed(f.lastOwing)
	return f, owing.chain, err
}

// readFed is read for blocks from low to high. The caller must not cut the store, or raise its floor, meanwhile.
func (s *Store) readFed(low, high ledger.Height, use func(*reader) error) error {
	c := s.Coverage()
	if earlier, found := c.Complete.Around(low); low < c.Floor && (!found || high > earlier.High) || high > c.Tip.Height {
		return ErrNotFed
	}
	s.read(use)
	return s.cause(nil)
}

// ListAfter returns what is owed of the blocks above a height, up to a witness of the same epoch as the first of those.
func (s *Store) ListAfter(after ledger.Height, w *owed.Witness) (*owed.List, error) {
	list := &owed.List{Witness: *w}
	return list, s.readFed(after, w.Root.Height, func(r *reader) (err error) {
		if !owed.IsEpochEnd(after) {
			_, list.Start, err = r.chainAt(after)
		}
		for height := after + 1; height <= w.Root.Height && err == nil; height++ {
			var f fedBlock
			if f, err = r.fed(height); f.lastOwing == height {
				list.Blocks = append(list.Blocks, f.chain.Last)
			}
		}
		return err
	})
}

// TipChain returns the hospital's chain at the tip.
func (s *Store) TipChain() (chain owed.Chain, _ error) {
	tip := s.Coverage().Tip.Height
	return chain, s.readFed(tip, tip, func(r *reader) (err error) {
		_, chain, err = r.chainAt(tip)
		return err
	})
}

// maxPageBlocks bounds a page's headers, to the end of the write that it reaches.
const maxPageBlocks = 512

// ReadPage returns the first of some blocks, with about maxBytes of their entries from one position up to another.
// The last block must be the end of a write, and the first must be complete, or above the base.
func (s *Store) ReadPage(heights disk.Range, from, stop ledger.Position, maxBytes int) (*Page, error) {
	p := new(Page)
	return p, s.readFed(heights.Low, heights.High, func(r *reader) error {
		var owing []fedBlock
		for height, count := heights.Low, 0; ; height++ {
			var block ledger.Proposal
			err := ledger.Unmarshal(r.seek(keyOf(height, 0, headerRecord)), &block.Header)
			commit := r.seek(keyOf(height, 0, commitRecord))
			f, unread := r.fed(height)
			if err = cmp.Or(err, unread); err != nil {
				return err
			}
			block.Signature = f.signature
			if height <= s.Coverage().Floor {
				f.chain.Last = r.positionsAt(height)
			}
			owing, count = append(owing, f), count+len(f.chain.Last)
			full := count*typicalEntryBytes >= maxBytes || len(owing) >= maxPageBlocks
			if commit != nil && (height >= heights.High || block.End() >= stop || full) {
				var rest ledger.Commit
				if err := ledger.Unmarshal(commit, &rest); err != nil {
					return err
				}
				p.Commit = ledger.Commit{Proposals: append(p.Commit.Proposals, rest.Proposals...), Certificate: rest.Certificate}
				return r.fill(p, owing, from, stop, maxBytes)
			}
			p.Commit.Proposals = append(p.Commit.Proposals, block)
		}
	})
}

const typicalEntryBytes = 1 << 10

// fill reads the entries of a page's blocks. Once it has maxBytes, it ends the page before the next block that has any.
func (r *reader) fill(p *Page, blocks []fedBlock, from, stop ledger.Position, maxBytes int) error {
	for i, f := range blocks {
		if maxBytes <= 0 && len(f.chain.Last) > 0 {
			break
		}
		p.Blocks++
		r.commit = ledger.Commit{Proposals: p.Commit.Proposals[i:], Certificate: p.Commit.Certificate}
		height := r.commit.Proposals[0].Height
		for _, position := range f.chain.Last {
			if position < from || position >= stop {
				continue
			}
			value := r.seek(keyOf(height, position, entryRecord))
			receipt, err := r.receipt(height, position, value)
			if err != nil {
				return err
			}
			maxBytes -= len(value)
			p.Receipts = append(p.Receipts, receipt)
		}
	}
	return nil
}
