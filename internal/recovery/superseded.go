package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A block that was acknowledged may be committed in no folder. After a crash it is pending. After a fork it may have been
// superseded by its rival, and is then only in the journal. A certificate from anywhere names it, and its ancestors, by hash.

// uncommitted returns the blocks, from about a height up, that a folder holds and has not committed. None is verified.
func (f *folder) uncommitted(from ledger.Height) ([]*ledger.Block, error) {
	superseded, err := f.Superseded(from - min(from, ledger.MaxSpanBlocks)) // so as to have that block's ancestors too
	return slices.Concat(superseded, f.pending), err
}

// forgotten returns the superseded blocks that a folder has from where its own evidence first differs from its chain.
func (f *folder) forgotten() (blocks []*ledger.Block, _ error) {
	var e Evidence
	if err := e.addFolder(f.dir); err != nil {
		return nil, err
	}
	from := ledger.Height(math.MaxUint64)
	for _, commit := range e.commits {
		for _, p := range commit.Proposals {
			if own, err := f.Header(p.Height); err == nil && *own != p.Header && p.Round.Generation.Era() == f.era {
				from = min(from, p.Height)
			}
		}
	}
	return f.Superseded(from - min(from, ledger.MaxSpanBlocks))
}

// AddRecord takes one record of a client's kept folder, of an alarm, or of any other evidence bundle.
func (o *Orphans) AddRecord(r audit.Record) { o.evidence.Add(r) }

// AddRefusal takes what a writer saved in place of a receipt. Its entry had no position, but its block was committed.
func (o *Orphans) AddRefusal(r *ledger.Refusal) {
	learn(o.lineage, r.Listing.Lineage)
	o.receipts.Add(audit.Record{Commit: &r.Listing.Commit})
}

// proved returns the blocks of earlier eras that some evidence proves committed, and that are neither kept nor taken already.
func (o *Orphans) proved(e *Evidence) (blocks []*ledger.Header) {
	open := func(p ledger.Proposal) bool {
		return !o.kept[p.Hash()] && !o.taken[p.Hash()] && (o.era == 0 || p.Round.Generation.Era() < o.era)
	}
	for _, commit := range e.sorted() {
		if !slices.ContainsFunc(commit.Proposals, open) {
			continue
		}
		if err := o.lineage.CheckCommit(commit); errors.Is(err, ledger.ErrUnknownCharter) && o.isAbandoned(lastOf(commit)) {
			o.noteGap("the commit of block %d cannot be verified without the published lineage", lastOf(commit).Height)
		} else if err == nil {
			for i, p := range commit.Proposals {
				if open(p) {
					blocks = append(blocks, &commit.Proposals[i].Header)
				}
			}
		}
	}
	for _, base := range e.anchoredBases(o.lineage) {
		if open(*base) {
			blocks = append(blocks, &base.Header)
		}
	}
	return blocks
}

// addSuperseded takes, after a fork, the entries of the blocks in whose place a folder committed others. Any may have been
// acknowledged, by a certificate that no source has. Most were only proposed again by the next leader, and List leaves those out.
func (o *Orphans) addSuperseded(f *folder) error {
	if r := o.lineage.Recovery(o.era); r == nil || len(r.Proof) == 0 {
		return nil
	}
	blocks, err := f.Superseded(1)
	for i := 0; i < len(blocks) && err == nil; i++ {
		b := blocks[i]
		if o.kept[b.Hash()] || b.Round.Generation.Era() != o.base.Round.Generation.Era() || cmp.Or(o.lineage.CheckProposal(&b.Proposal), b.CheckBody()) != nil {
			continue
		}
		err = visitBlock(b, f.packs, func(_ *ledger.Header, position ledger.Position, e *ledger.Entry) error {
			if at := (placed{ledger.LeafHash(ledger.Marshal(e)), position}); o.found[at] == nil {
				o.found[at] = &Orphan{Position: position, Fate: Uncertified, Entry: *e, round: b.Round, superseded: true}
				o.pendingFrom = min(o.pendingFrom, o.partingOf(&b.Header))
			}
			return nil
		})
	}
	return err
}

// isAbandoned reports whether a block is known to be off the kept branch. Below what the node has linked, it cannot tell.
func (o *Orphans) isAbandoned(block *ledger.Header) bool {
	return !o.kept[block.Hash()] && (block.Height >= o.keptFrom || o.lineage.Overrider(block) != nil)
}

// addProved takes the entries of the blocks that only the evidence proves committed, from whichever folders hold them.
func (o *Orphans) addProved() error {
	teachEvidence(o.lineage, &o.evidence)
	for _, tip := range o.evidence.loose.headless() {
		if !o.kept[tip.Hash] && !o.taken[tip.Hash] && tip.Height >= o.keptFrom && (o.era == 0 || tip.Round.Generation.Era() < o.era) {
			o.noteGap("a bundle has votes for block %d, and no source has its header", tip.Height)
		}
	}
	wanted := slices.Concat(o.proved(&o.evidence), o.proved(&o.receipts))
	if len(wanted) == 0 {
		o.gaps = append(o.gaps, o.describeUnlisted(nil)...)
		return nil
	}
	lowest := slices.MinFunc(wanted, func(a, b *ledger.Header) int { return cmp.Compare(a.Height, b.Height) }).Height
	held := pool{}
	err := o.eachFolder(func(f *folder) error {
		blocks, err := f.uncommitted(lowest)
		for _, b := range blocks {
			if b.CheckBody() == nil {
				held.add(b)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	var found []*ledger.Block
	for _, block := range wanted {
		var first *ledger.Block
		for hash := block.Hash(); held[hash] != nil && !o.kept[hash] && !o.taken[hash]; hash = first.Parent {
			first = held[hash]
			o.taken[hash] = true
			found = append(found, first)
		}
		if first != nil && !o.taken[first.Parent] {
			o.noteParting(&first.Header)
		}
	}
	if len(found) > 0 {
		err = o.eachFolder(func(f *folder) error { // each acceptor has only its share of the bodies
			for _, b := range found {
				if err := o.addBlock(b, f, Lost); err != nil {
					return fmt.Errorf("block %d: %w", b.Height, err)
				}
			}
			return nil
		})
	}
	for _, b := range found {
		wanted = append(wanted, &b.Header)
	}
	o.gaps = append(o.gaps, o.describeUnlisted(wanted)...)
	return err
}

// describeUnlisted names the abandoned blocks that are proved committed, and of which no source has given all the entries.
func (o *Orphans) describeUnlisted(proved []*ledger.Header) (sentences []string) {
	known := map[ledger.Hash]bool{}
	for _, block := range proved {
		known[block.Hash()] = true
	}
	listed := o.listedPositions()
	var lacking blockstore.Ranges
	var below ledger.Height
	for _, block := range proved {
		if o.isAbandoned(block) && o.unlisted(block) > 0 {
			lacking = lacking.With(blockstore.Range{Low: block.Height, High: block.Height})
		}
	}
	for _, block := range slices.Concat(proved, o.firsts) {
		parentSeen := known[block.Parent] || o.taken[block.Parent] || o.kept[block.Parent]
		if o.isAbandoned(block) && !parentSeen && !o.listsAncestors(block, listed) {
			below = max(below, block.Height-1)
		}
	}
	if len(lacking) > 0 {
		sentences = append(sentences, fmt.Sprintf("no source has all the entries of these abandoned blocks, which were committed: %v", lacking))
	}
	if below > 0 {
		sentences = append(sentences, fmt.Sprintf("no source has the abandoned block %d, which was committed, and earlier ones may be missing too", below))
	}
	return sentences
}

// listedPositions returns those of the entries that have been found, in order.
func (o *Orphans) listedPositions() (positions []ledger.Position) {
	for at := range o.found {
		positions = append(positions, at.position)
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// listsAncestors reports whether every position of an abandoned branch, up to a block, is among those listed.
// After a fork the branch may begin anywhere, so positions cannot show that.
func (o *Orphans) listsAncestors(block *ledger.Header, listed []ledger.Position) bool {
	from, sure := o.lineage.LostFrom(block)
	low, _ := slices.BinarySearch(listed, from)
	high, _ := slices.BinarySearch(listed, block.First)
	return sure && from <= block.First && len(listed[low:high]) == int(block.First-from) //nolint:gosec // far below the limit
}

// unlisted returns how many of a block's entries no source has given.
func (o *Orphans) unlisted(block *ledger.Header) int {
	return int(block.End()-block.First) - len(o.positions[block.Hash()]) //nolint:gosec // of one block
}

func (o *Orphans) noteGap(format string, args ...any) {
	if gap := fmt.Sprintf(format, args...); !slices.Contains(o.gaps, gap) {
		o.gaps = append(o.gaps, gap)
	}
}

// eachFolder opens the data folders again, one at a time.
func (o *Orphans) eachFolder(visit func(*folder) error) error {
	for _, dir := range o.dirs {
		if err := readFolder(dir, o.lineage.ID(), visit); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	return nil
}
