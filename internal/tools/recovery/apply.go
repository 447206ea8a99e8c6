package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// An Outcome says what applying a plan did to a data folder.
type Outcome struct {
	Already  bool   `json:"already"`   // it was in the plan's era, and is untouched
	Seated   bool   `json:"seated"`    // the node has its seat in the recovery
	SetAside string `json:"set_aside"` // where its old contents are, unless they were kept in place
}

// Apply brings a stopped node's data folder to the plan's base. It may be repeated, and must be if it is interrupted.
//
// A node may take its seat in the recovery only once, or the seat could forget what it has signed. An erased
// disk cannot tell, so Apply gives the seat only for its ticket in keyDir (see [DrawSeat]), and leaves a mark there in its place.
// It copies the kept branch's history from the given other folders too.
func (p *Plan) Apply(genesis *ledger.Genesis, node ledger.Key, dir, keyDir string, history ...string) (Outcome, error) {
	if _, err := p.Check(genesis); err != nil {
		return Outcome{}, fmt.Errorf("the recovery is damaged, or of another log: %w", err)
	}
	dir = filepath.Clean(dir)
	mark := func(in, kind string) string { return filepath.Join(in, fmt.Sprintf("era-%d.%s", p.Era(), kind)) }
	m := marks{tried: mark(keyDir, "tried"), begun: mark(keyDir, "begun"), unused: mark(dir, "unused")}
	seat, named := p.Recovery.Signed.Matchmakers.SeatOf(node)
	m.ticket = ticketPath(keyDir, seat.Incarnation)
	free, err := m.seatIsFree()
	if err != nil {
		return Outcome{}, err
	}
	outcome, err := p.apply(genesis.ID(), node, dir, named && free, m, history)
	if err == nil {
		err = m.finish()
	}
	return outcome, err
}

// The marks say whether a node may have had its seat. Tried is written before the seat is, so that no failure leaves a seat
// without it. Unused is on the disk that is to hold the seat, until it does, so that a failure in between does not cost the seat.
// Begun comes last, and outweighs unused, which a copy of the folder may still have.
type marks struct{ ticket, tried, begun, unused string }

func (m marks) seatIsFree() (bool, error) {
	if drawn, err := exists(m.ticket); !drawn {
		return false, err
	}
	if begun, err := exists(m.begun); begun || err != nil {
		return false, err
	}
	if tried, err := exists(m.tried); !tried {
		return err == nil, err
	}
	return exists(m.unused)
}

func (m marks) begin() error {
	if err := touch(m.unused); err != nil {
		return err
	}
	return touch(m.tried)
}

func (m marks) finish() error {
	if err := touch(m.begun); err != nil {
		return err
	}
	return errors.Join(remove(m.ticket), remove(m.unused))
}

// remove removes a file, durably, if it is there.
func remove(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disks.SyncDir(filepath.Dir(path))
}

// touch makes an empty file, durably.
func touch(path string) error {
	return errors.Join(os.WriteFile(path, nil, 0o600), disks.SyncDir(filepath.Dir(path)))
}

func (p *Plan) apply(log ledger.Hash, node ledger.Key, dir string, seated bool, m marks, history []string) (outcome Outcome, err error) {
	f, err := openFolder(dir, log)
	if err != nil {
		return outcome, err
	}
	if f.era >= p.Era() {
		return Outcome{Already: true}, f.Close()
	}
	outcome.Seated = seated
	if !p.extends(f.Inventory()) {
		if err := f.Close(); err != nil {
			return outcome, err
		}
		if err = setAside(dir, p.Era()); err == nil {
			f, err = openFolder(dir, log)
		}
		if err != nil {
			return outcome, err
		}
	}
	defer f.Close()
	if err := p.write(f); err != nil {
		return outcome, err
	}
	asides, err := setAsideBefore(dir, p.Era())
	if err != nil {
		return outcome, err
	}
	if len(asides) > 0 {
		outcome.SetAside = asides[0]
	}
	for _, other := range slices.Concat(history, asides) {
		if err := p.copyHistory(log, other, f); err != nil {
			return outcome, fmt.Errorf("copying history from %s: %w", other, err)
		}
	}
	// The hard state comes last, so the old seats are given up in the step that takes the new one.
	if err := f.closePacks(); err != nil {
		return outcome, err
	}
	if seated {
		if err := m.begin(); err != nil {
			return outcome, err
		}
	}
	return outcome, errors.Join(f.sync(chain.Write{HardState: p.Recovery.HardState(node, seated)}), f.Store.Close())
}

// names reports whether the plan has the block, or its child.
func (p *Plan) names(block ledger.Tip) bool {
	return slices.ContainsFunc(slices.Concat(p.Earlier, p.Spans), func(span ledger.Span) bool {
		return slices.ContainsFunc(span.Blocks, func(b *ledger.Block) bool {
			return b.Parent == block.Hash || b.Height == block.Height && b.Tip() == block
		})
	})
}

// extends reports whether all that a disk has committed is shown to be on the kept branch.
func (p *Plan) extends(disk blockstore.Inventory) bool {
	whole := len(disk.Proven.Holes(blockstore.Range{Low: 1, High: disk.Top.Height})) == 0 // a hole can hide a change of branch
	return disk.Top.Height == 0 || whole && p.names(disk.Top)
}

// write adds to a folder what the core would have written on its way to the base, and all the entries that the plan carries.
func (p *Plan) write(f *folder) error {
	if err := f.FillCharters(p.Charters...); err != nil {
		return err
	}
	top := f.Inventory().Top.Height
	for _, span := range p.Spans {
		outlines, err := f.keep(span.Blocks)
		if err != nil {
			return err
		}
		span.Blocks = slices.DeleteFunc(outlines, func(b *ledger.Block) bool { return b.Height <= top })
		if len(span.Blocks) == 0 {
			continue
		}
		var writes []chain.Write
		for _, b := range span.Blocks {
			writes = append(writes, chain.Write{Block: b})
		}
		writes = append(writes, chain.Write{Commit: &span})
		if p.Snapshot != nil && span.Blocks[0].Height == p.Snapshot.Height {
			writes = append(writes, chain.Write{Snapshot: p.Snapshot})
		}
		if err := f.sync(writes...); err != nil {
			return err
		}
	}
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		if err := f.fill(&blockstore.Chain{Blocks: span.Blocks, Certificates: []ledger.Certificate{span.Certificate}}); err != nil {
			return err
		}
	}
	return nil
}

// copyHistory copies from another folder whatever it has of the kept branch, below the plan's blocks.
// Each block is named by the parent hash of the one above, so nothing of another branch comes with it.
func (p *Plan) copyHistory(log ledger.Hash, dir string, f *folder) (err error) {
	old, err := openExisting(dir, log)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(old.Close(), err) }()
	for rest := (blockstore.Range{Low: 1, High: p.Base().Height}); ; {
		holes := f.Inventory().Held.Holes(rest)
		if len(holes) == 0 {
			return copyBodies(old, f)
		}
		hole := holes[len(holes)-1]
		next, err := copyTop(old, f, hole)
		if err != nil {
			return err
		}
		rest.High = next
	}
}

// copyBodies copies the bodies that f lacks for the outlines that it has. Those may have come from a
// folder that held only some bodies, or from an attempt that failed before their bodies were durable.
func copyBodies(old, f *folder) error {
	for _, held := range f.Inventory().Held {
		for _, rest := range f.packs.Whole().Holes(held) {
			for h := rest.Low; h <= rest.High; h++ {
				b, err := f.ReadBlock(h)
				if err == nil && !f.holdsBodies(b) {
					_, err = f.keep([]*ledger.Block{withBodies(b, old)})
				}
				if err != nil && !errors.Is(err, blockstore.ErrMissing) { // rot is a hole, which the node fills
					return err
				}
			}
		}
	}
	return nil
}

// copyTop copies the top of a hole, or failing that its evidence. It returns the highest height that is still worth trying.
func copyTop(old, f *folder, hole blockstore.Range) (ledger.Height, error) {
	if above, err := f.Proposal(hole.High + 1); err == nil {
		if chain, err := old.ReadChain(hole, above.Parent, readBytes); err == nil {
			for i, b := range chain.Blocks {
				chain.Blocks[i] = withBodies(b, old)
			}
			return chain.Blocks[0].Height - 1, f.fill(chain)
		}
		if err := copyEvidence(old, f, hole, above.Parent); err != nil {
			return 0, err
		}
	}
	for _, held := range slices.Backward(old.Inventory().Held) {
		if held.High < hole.High && held.High >= hole.Low {
			return held.High, nil
		}
	}
	return hole.Low - 1, nil
}

// copyEvidence copies the proposals of blocks whose entries are gone, down from the one with the given hash.
func copyEvidence(old, f *folder, heights blockstore.Range, hash ledger.Hash) error {
	for heights.Len() > 0 {
		e, err := old.Evidence(heights)
		if err != nil || e.Proposals[len(e.Proposals)-1].Hash() != hash {
			return nil //nolint:nilerr // peers or the archive may have the rest
		}
		if err := f.FillEvidence(e); err != nil {
			return err
		}
		heights.High = e.Proposals[0].Height - 1
		hash = e.Proposals[0].Parent
	}
	return nil
}

func asideName(dir string, era uint64, attempt int) string {
	if attempt > 1 {
		return fmt.Sprintf("%s.before-recovery-%d.%d", dir, era, attempt)
	}
	return fmt.Sprintf("%s.before-recovery-%d", dir, era)
}

// setAsideBefore returns the folders that attempts at an era have set aside, the first first.
func setAsideBefore(dir string, era uint64) (asides []string, _ error) {
	for {
		name := asideName(dir, era, len(asides)+1)
		if found, err := exists(name); !found {
			return asides, err
		}
		asides = append(asides, name)
	}
}

// setAside renames a data folder, durably, to a name that nothing has.
func setAside(dir string, era uint64) error {
	earlier, err := setAsideBefore(dir, era)
	if err != nil {
		return err
	}
	if err := os.Rename(dir, asideName(dir, era, len(earlier)+1)); err != nil {
		return fmt.Errorf("setting the data folder aside: %w; if it is a mount point, move its files to a folder inside it, and point data_dir there", err)
	}
	return vfs.OS{}.SyncDir(filepath.Dir(dir))
}

// exists fails if it cannot tell.
func exists(path string) (bool, error) {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
