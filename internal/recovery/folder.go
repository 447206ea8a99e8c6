package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// disks is where data folders are. Tests put faults in it.
var disks vfs.FS = vfs.OS{}

// A folder is a stopped node's data, opened.
type folder struct {
	*blockstore.Store
	stepwise
	dir   string
	packs *packstore.Store
	found *chain.Disk
	era   uint64        // the latest that the node has taken part in
	view  *vfs.ReadOnly // nil if it is open for writing

	excerpts *packstore.Store // nil unless it is a scoped node's, and is only read
	pending  []*ledger.Block  // above its last commit when it was opened, and not verified
}

// openFolder opens a data folder for writing. It may be missing or empty.
func openFolder(dir string, log ledger.Hash) (*folder, error) {
	return openStores(dir, writeOptions(log))
}

func writeOptions(log ledger.Hash) disk.Options {
	return disk.Options{FS: disks, Log: log, SegmentBytes: disk.SegmentBytesFor(64 << 20)} // small, since usually little is written
}

// openExisting opens a node's folder, and never changes it. It fails with blockstore.ErrNoData for any other.
// What is found in it may be relied on only if Close then succeeds.
func openExisting(dir string, log ledger.Hash) (*folder, error) {
	found := errors.New("found")
	if err := blockstore.ReadEvidence(dir, log, func(*blockstore.Evidence) error { return found }); !errors.Is(err, found) {
		return nil, err
	}
	view := vfs.NewReadOnly(disks)
	options := disk.Options{FS: view, Log: log, ReadOnly: true}
	f, err := openStores(dir, options)
	if err != nil {
		return nil, err
	}
	f.view = view
	if err := f.openExcerpts(options); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// readFolder opens a node's folder for as long as read runs. A failure to read the disk outweighs whatever read made of it.
func readFolder(dir string, log ledger.Hash, read func(*folder) error) error {
	f, err := openExisting(dir, log)
	if err != nil {
		return err
	}
	err = read(f)
	return cmp.Or(f.Close(), err)
}

func openStores(dir string, o disk.Options) (*folder, error) {
	s, found, err := blockstore.Open(dir, o)
	if err != nil {
		return nil, err
	}
	packs, err := packstore.Open(dir, o)
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	era := found.Era()
	top := s.Inventory().Top.Height
	pending := slices.DeleteFunc(found.Pending, func(b *ledger.Block) bool { return b.Height <= top })
	found.Committed, found.Pending = nil, nil // they can be large, and are read again if wanted
	return &folder{Store: s, dir: dir, packs: packs, found: found, era: era, pending: pending}, nil
}

// Close fails if any read of an existing folder did, so that what could not be read never passes for lost.
func (f *folder) Close() error {
	err := errors.Join(f.packs.Close(), f.Store.Close())
	if f.excerpts != nil {
		err = errors.Join(err, f.excerpts.Close())
	}
	if f.view != nil && f.view.Err() != nil {
		return fmt.Errorf("%s could not all be read: %w. Try again. If that lasts, give a copy of it, with zeros for what cannot be read", f.dir, f.view.Err())
	}
	return err
}

// teach verifies the folders' charters, and adds them to the lineage. It passes over any that fail.
// A charter needs its parent, which one folder may have lost and another, or a journal, may still have.
func teach(lineage *ledger.Lineage, folders ...*folder) error {
	var charters []*ledger.Charter
	for _, f := range folders {
		_ = f.EachCharter(func(e *blockstore.Evidence) error { // this never fails
			charters = append(charters, slices.DeleteFunc(e.Charters, func(c *ledger.Charter) bool { return lineage.Has(c.Link()) })...)
			return nil
		})
	}
	charters = learn(lineage, charters)
	for _, f := range folders {
		if !f.lacksCharters(lineage) {
			continue
		}
		written, err := f.JournalCharters()
		if err != nil {
			return fmt.Errorf("%s: %w", f.dir, err)
		}
		charters = learn(lineage, slices.Concat(charters, written))
	}
	return nil
}

// learn adds charters to the lineage, parents first, and returns those that fail. If one matters, a block fails its check.
func learn(lineage *ledger.Lineage, charters []*ledger.Charter) (failed []*ledger.Charter) {
	slices.SortStableFunc(charters, func(a, b *ledger.Charter) int { return a.Round.Compare(b.Round) })
	for c := range lineage.VerifiedAhead(charters) {
		if lineage.Has(c.Link()) {
			continue
		}
		if err := lineage.Add(c); err != nil {
			failed = append(failed, c)
		}
	}
	return failed
}

// lacksCharters reports whether the lineage lacks one that the folder has lost, or needs for its last block.
func (f *folder) lacksCharters(lineage *ledger.Lineage) bool {
	_, err := f.lastProposal(lineage)
	return errors.Is(err, ledger.ErrUnknownCharter) ||
		slices.ContainsFunc(f.CharterStore().Lost(), func(hash ledger.Hash) bool { return !lineage.Has(ledger.Link{Hash: hash}) })
}

// lastProposal returns that of the highest committed block that has not rotted, or nil if the folder has committed none.
func (f *folder) lastProposal(lineage *ledger.Lineage) (*ledger.Proposal, error) {
	top := f.Inventory().Top.Height
	if top == 0 {
		return nil, nil
	}
	for h := top; h > top-min(top, ledger.MaxSpanBlocks); h-- {
		if p, err := f.proposal(h); err == nil {
			return p, lineage.CheckProposal(p)
		}
	}
	return nil, cmp.Or(f.view.Err(), blockstore.ErrMissing)
}

// lastVerified returns the highest committed proposal that passes its check, or nil.
func (f *folder) lastVerified(lineage *ledger.Lineage) *ledger.Proposal {
	for _, run := range slices.Backward(f.Inventory().Runs()) {
		for h := run.High; run.Has(h); h-- {
			if p, err := f.proposal(h); err == nil && lineage.CheckProposal(p) == nil {
				return p
			}
		}
	}
	return nil
}

// proposal returns that of a committed block, from the evidence or from the block itself.
func (f *folder) proposal(h ledger.Height) (*ledger.Proposal, error) {
	if p, err := f.Proposal(h); err == nil {
		return p, nil
	}
	b, err := f.ReadBlock(h)
	if err != nil {
		return nil, err
	}
	return &b.Proposal, nil
}

// whole returns the heights of which the folder claims the outline and every body. Only [folder.readBack] can tell.
func (f *folder) whole(within blockstore.Range) (whole blockstore.Ranges) {
	for _, held := range f.Inventory().Held {
		for _, bodies := range f.packs.Whole() {
			if both := held.Overlap(bodies).Overlap(within); both.Len() > 0 {
				whole = append(whole, both)
			}
		}
	}
	return whole
}

// keep stores the bodies that the blocks carry, and returns the blocks without them. closePacks makes the bodies durable.
func (f *folder) keep(blocks []*ledger.Block) (outlines []*ledger.Block, _ error) {
	for _, b := range blocks {
		outline := b.Outline()
		f.packs.Listed(outline)
		for i := range b.Packs {
			if b.Packs[i].Body == nil {
				continue
			}
			var synced chan struct{}
			var done func()
			if f.packs.Backlog() > readBytes {
				synced = make(chan struct{})
				done = func() { close(synced) }
			}
			f.packs.Put(&b.Packs[i].Pack, done)
			if synced != nil {
				select {
				case err := <-f.packs.Failed():
					return nil, err
				case <-synced:
				}
			}
		}
		outlines = append(outlines, outline)
	}
	return outlines, nil
}

// closePacks makes durable all the bodies that have been kept, or fails.
func (f *folder) closePacks() error {
	err := f.packs.Close()
	select {
	case failure := <-f.packs.Failed(): // the store then dropped what it was given
		return failure
	default:
		return err
	}
}

// holdsBodies reports whether each of a block's bodies rides in it, or has been kept.
func (f *folder) holdsBodies(b *ledger.Block) bool {
	return !slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool { return l.Body == nil && !f.packs.Holds(packstore.KeyOf(&l.PackHeader)) })
}

// fill stores committed blocks with the bodies that they carry.
func (f *folder) fill(chain *blockstore.Chain) error {
	outlines, err := f.keep(chain.Blocks)
	if err != nil || len(f.Inventory().Held.Holes(blockstore.Range{Low: outlines[0].Height, High: outlines[len(outlines)-1].Height})) == 0 {
		return err
	}
	return f.Fill(&blockstore.Chain{Blocks: outlines, Certificates: chain.Certificates})
}

// sync makes the writes durable.
func (f *folder) sync(writes ...chain.Write) error {
	synced := make(chan struct{})
	f.Write(writes, func() { close(synced) })
	select {
	case err := <-f.Failed():
		return err
	case <-synced:
		return nil
	}
}

// withBodies returns a copy of a block with as many of its bodies as the folders have.
func withBodies(b *ledger.Block, folders ...*folder) *ledger.Block {
	filled := &ledger.Block{Proposal: b.Proposal, Packs: slices.Clone(b.Packs), Records: b.Records}
	for i := range filled.Packs {
		for l, next := &filled.Packs[i], 0; l.Body == nil && next < len(folders); next++ {
			l.Body, _ = folders[next].packs.Body(&l.PackHeader)
			if l.CheckHashes() != nil {
				l.Body = nil
			}
		}
	}
	return filled
}
