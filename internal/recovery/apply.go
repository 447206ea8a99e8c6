package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/givenup"
	"example.com/kestrel/ledger"
)

// An Outcome says what applying a plan did to a data folder.
type Outcome struct {
	Already  bool   `json:"already"`   // it was in the plan's era, and has been given nothing but any history
	Seated   bool   `json:"seated"`    // the node has its seat in the recovery
	SetAside string `json:"set_aside"` // where its old contents are, unless they were kept in place
	Pending  string `json:"pending"`   // where its pending blocks are, if it was kept in place and the era gives up entries in them

	// Rotten is the blocks that the log must keep, that the folder had, and that are damaged in it and in all that it was given.
	Rotten blockstore.Ranges `json:"-"`
	// Uncopied is the blocks that the history has sound, and that nothing in the node's folder links to the base.
	// It leaves out those that are shown to be of an abandoned branch, which are never copied.
	Uncopied blockstore.Ranges `json:"-"`
	// HasRun is set if the node has followed the era, and so has had its chance to fetch what would link them.
	HasRun bool `json:"-"`
}

// Apply brings a stopped node's data folder to the plan's base. It may be repeated, and must be if it is interrupted.
//
// A node may take its seat in the recovery only once, or the seat could forget what it has signed. An erased
// disk cannot tell, so Apply gives the seat only for its ticket in keyDir (see [DrawSeat]), and leaves a mark there in its place.
// It copies the kept branch's history from the given folders too, even to a folder that has been recovered already.
func (p *Plan) Apply(genesis *ledger.Genesis, node ledger.Key, dir, keyDir string, history ...string) (Outcome, error) {
	membership, err := p.check(ledger.NewLineage(genesis))
	if err != nil {
		return Outcome{}, fmt.Errorf("the recovery is damaged, or of another log: %w", err)
	}
	if dir, err = followLinks(dir, p.Era()); err != nil {
		return Outcome{}, err
	}
	mark := func(in, kind string) string { return filepath.Join(in, fmt.Sprintf("era-%d.%s", p.Era(), kind)) }
	m := marks{tried: mark(keyDir, "tried"), begun: mark(keyDir, "begun"), unused: mark(dir, "unused")}
	seat, named := p.Recovery.Signed.Matchmakers.SeatOf(node)
	m.ticket = ticketPath(keyDir, seat.Incarnation)
	free, err := m.seatIsFree()
	if err != nil {
		return Outcome{}, err
	}
	needed := blockstore.Range{Low: max(membership.KeepFrom, 1), High: p.Base().Height}
	if len(history) > 0 {
		needed.Low = 1
	}
	own, err := p.examine(genesis, dir, needed)
	if err != nil {
		return Outcome{}, err
	}
	own.evidenceFrom = membership.Custody.EvidenceFrom
	own.mayShare = membership.Protocol >= ledger.Protocol7
	outcome, err := p.apply(genesis, node, own, named && free, m, history)
	if err == nil {
		err = m.finish()
	}
	if saved, _ := exists(givenup.Path(dir, p.Era())); saved {
		outcome.Pending = givenup.Path(dir, p.Era())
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

func (p *Plan) apply(genesis *ledger.Genesis, node ledger.Key, own examined, seated bool, m marks, history []string) (outcome Outcome, err error) {
	dir, log := own.dir, genesis.ID()
	if own.salvaged { // before it is opened for writing, which would make holes in it
		if err := own.setAside(p.Era(), log); err != nil {
			return outcome, err
		}
	}
	f, err := openFolder(dir, log)
	if err != nil {
		return outcome, err
	}
	if f.era >= p.Era() {
		uncopied, err := p.addHistory(genesis, history, f)
		hasRun := f.Inventory().Top.Round.Generation.Era() >= p.Era()
		return Outcome{Already: true, Uncopied: uncopied, HasRun: hasRun}, errors.Join(err, f.Close())
	}
	outcome.Seated = seated
	if !p.extends(f.Inventory(), own.evidenceFrom) {
		if err := f.Close(); err != nil {
			return outcome, err
		}
		if err = own.setAside(p.Era(), log); err == nil {
			f, err = openFolder(dir, log)
		}
		if err != nil {
			return outcome, err
		}
	} else if !own.salvaged {
		if err := own.unkept.Save(givenup.Path(dir, p.Era()), disk.Options{FS: disks, Log: log}); err != nil {
			return outcome, errors.Join(err, f.Close())
		}
	}
	defer f.Close()
	// A store takes no second copy of what it claims, so it must first find its own rot.
	if _, err := f.readBack(context.Background(), slices.Concat(p.offered(history), own.rotten)...); err != nil {
		return outcome, err
	}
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
	if err := p.copyHistories(log, slices.Concat(history, asides), f); err != nil {
		return outcome, err
	}
	if outcome.Uncopied, err = p.uncopied(genesis, withAsides(history, dir, asides), f); err != nil {
		return outcome, err
	}
	if outcome.Rotten, err = f.unsound(own.rotten); err != nil {
		return outcome, err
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

// offered returns the heights that a folder may be given, by the plan or by other folders.
func (p *Plan) offered(history []string) (heights blockstore.Ranges) {
	if len(history) > 0 {
		return blockstore.Ranges{{Low: 1, High: p.Base().Height}}
	}
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		heights = heights.With(blockstore.Range{Low: span.Blocks[0].Height, High: span.Certificate.Tip.Height})
	}
	return heights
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
// A hole can hide a change of branch. But the disk may have dropped its oldest headers, below evidenceFrom, and then it has nothing under that hole.
func (p *Plan) extends(disk blockstore.Inventory, evidenceFrom ledger.Height) bool {
	needed := blockstore.Range{Low: 1, High: disk.Top.Height}
	if runs := disk.Runs(); len(runs) > 0 {
		needed.Low = min(runs[0].Low, evidenceFrom)
	}
	whole := len(disk.Proven.Holes(needed)) == 0
	return disk.Top.Height == 0 || whole && p.names(disk.Top)
}

// write adds to a folder what the core would have written on its way to the base, and all the entries that the plan carries.
func (p *Plan) write(f *folder) error {
	for _, c := range p.Charters {
		f.CharterStore().Load(c.Hash()) // so that the store takes again any that has rotted
	}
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
	if p.Snapshot != nil && p.Snapshot.Height <= top && (f.found.Snapshot == nil || state.Forgets(p.Recovery.Changes)) { // the folder had that block, and its own will not do
		return f.sync(chain.Write{Snapshot: p.Snapshot})
	}
	return nil
}

// addHistory copies history to a folder that has been recovered already, and returns what it could not.
func (p *Plan) addHistory(genesis *ledger.Genesis, history []string, f *folder) (uncopied blockstore.Ranges, _ error) {
	if len(history) == 0 {
		return nil, nil
	}
	asides, err := setAsideBefore(f.dir, p.Era())
	if err != nil {
		return nil, err
	}
	history = withAsides(history, f.dir, asides)
	if _, err := f.readBack(context.Background(), p.offered(history)...); err != nil {
		return nil, err
	}
	if err := p.copyHistories(genesis.ID(), history, f); err != nil {
		return nil, err
	}
	if uncopied, err = p.uncopied(genesis, history, f); err != nil {
		return nil, err
	}
	return uncopied, f.closePacks()
}

// withAsides takes the path of the node's own folder to mean those that were set aside from it.
func withAsides(history []string, own string, asides []string) (dirs []string) {
	for _, dir := range history {
		if sameFolder(dir, own) {
			dirs = append(dirs, asides...)
		} else {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// uncopied returns the heights, up to the base, that other folders have sound and f lacks, but for those of an abandoned branch.
func (p *Plan) uncopied(genesis *ledger.Genesis, dirs []string, f *folder) (heights blockstore.Ranges, _ error) {
	if len(dirs) == 0 {
		return nil, nil
	}
	lineage, err := p.Check(genesis)
	if err != nil {
		return nil, err
	}
	linked := p.linked()
	abandoned := func(block *ledger.Header) bool {
		if hash, named := keptHash(f, linked, block.Height); named {
			return hash != block.Hash()
		}
		return lineage.Overrider(block) != nil
	}
	for _, dir := range dirs {
		err := readFolder(dir, genesis.ID(), func(old *folder) error {
			err := teach(lineage, old)
			sound, readErr := old.readBack(context.Background(), f.Inventory().Held.Holes(blockstore.Range{Low: 1, High: p.Base().Height})...)
			for _, run := range sound {
				heights = heights.With(old.cutAt(run, abandoned))
			}
			return cmp.Or(err, readErr)
		})
		if err != nil {
			return nil, err
		}
	}
	return heights, nil
}

// keptHash returns the hash of the kept branch's block at a height, if the block above in f or the plan names it.
func keptHash(f *folder, linked map[ledger.Height]ledger.Hash, h ledger.Height) (hash ledger.Hash, named bool) {
	if above, err := f.Proposal(h + 1); err == nil {
		return above.Parent, true
	}
	hash, named = linked[h]
	return hash, named
}

// copyHistories goes through the other folders until they give no more, since one may have what links another's blocks to the base.
func (p *Plan) copyHistories(log ledger.Hash, dirs []string, f *folder) error {
	dirs = slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool { return sameFolder(dir, f.dir) })
	for {
		before := f.Inventory()
		for _, other := range dirs {
			if err := readFolder(other, log, func(old *folder) error { return p.copyHistory(old, f) }); err != nil {
				return fmt.Errorf("copying history from %s: %w", other, err)
			}
		}
		after := f.Inventory()
		if len(dirs) < 2 || len(without(after.Held, before.Held))+len(without(after.Runs(), before.Runs())) == 0 {
			return nil
		}
	}
}

func sameFolder(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// copyHistory copies from another folder whatever it has of the kept branch, below the plan's blocks.
// Each block is named by the parent hash of the one above, so nothing of another branch comes with it.
func (p *Plan) copyHistory(old, f *folder) error {
	linked := p.linked()
	for rest := (blockstore.Range{Low: 1, High: p.Base().Height}); ; {
		holes := f.Inventory().Held.Holes(rest)
		if len(holes) == 0 {
			return copyBodies(old, f)
		}
		hole := holes[len(holes)-1]
		next, err := copyTop(old, f, hole, linked)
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

// copyTop copies the top of a hole, or failing that its evidence, if the block above or the plan names it.
// It returns the highest height that is still worth trying.
func copyTop(old, f *folder, hole blockstore.Range, linked map[ledger.Height]ledger.Hash) (ledger.Height, error) {
	if hash, named := keptHash(f, linked, hole.High); named {
		if chain, err := old.ReadChain(hole, hash, readBytes); err == nil {
			for i, b := range chain.Blocks {
				chain.Blocks[i] = withBodies(b, old)
			}
			return chain.Blocks[0].Height - 1, f.fill(chain)
		}
		if err := copyEvidence(old, f, hole, hash); err != nil {
			return 0, err
		}
	}
	next := hole.Low - 1
	for _, held := range old.Inventory().Held {
		if held.High < hole.High {
			next = max(next, held.High)
		}
		for h := range linked {
			if h < hole.High && held.Has(h) {
				next = max(next, h)
			}
		}
	}
	return max(next, lastShared(old, f, blockstore.Range{Low: next + 1, High: hole.High - 1})), nil
}

// lastShared returns the highest of some heights at which f's evidence names the other folder's block, or 0. Above it the two have forked.
func lastShared(old, f *folder, heights blockstore.Range) ledger.Height {
	for _, run := range slices.Backward(within(old.Inventory().Held, within(f.Inventory().Proven, blockstore.Ranges{heights}))) {
		for h := run.High; run.Has(h); h-- {
			hash, named := keptHash(f, nil, h)
			if theirs, err := old.Header(h); named && err == nil && theirs.Hash() == hash {
				return h
			}
		}
	}
	return 0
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

// setAside renames a data folder, durably, to a name that nothing has. The new folder may begin with its bodies.
func (own examined) setAside(era uint64, log ledger.Hash) error {
	dir := own.dir
	earlier, err := setAsideBefore(dir, era)
	if err != nil {
		return err
	}
	aside := asideName(dir, era, len(earlier)+1)
	if err := os.Rename(dir, aside); err != nil {
		return fmt.Errorf("setting the data folder aside: %w; if it is a mount point, move its files to a folder inside it, and point data_dir there", err)
	}
	if err := (vfs.OS{}).SyncDir(filepath.Dir(dir)); err != nil || !own.mayShare {
		return err
	}
	return shareBodies(aside, dir, log)
}

// maxLinks is as many symbolic links as Linux follows.
const maxLinks = 40

// followLinks returns the folder that a symbolic link names, so that the folder is set aside on its own volume, and the link stays.
// The folder may be missing only if an attempt at the era was cut short.
func followLinks(dir string, era uint64) (string, error) {
	for followed := range maxLinks {
		dir = filepath.Clean(dir)
		target, _ := os.Readlink(dir)
		if target == "" && followed == 0 {
			return dir, nil
		} else if target == "" {
			return dir, checkMounted(dir, era)
		}
		if !filepath.IsAbs(target) {
			parent, err := filepath.EvalSymlinks(filepath.Dir(dir))
			if err != nil {
				return "", err
			}
			target = filepath.Join(parent, target)
		}
		dir = target
	}
	return "", fmt.Errorf("%s is a link that leads to no folder", dir)
}

// checkMounted requires a linked folder, or what an attempt at the era has set aside from it.
func checkMounted(dir string, era uint64) error {
	for _, path := range []string{dir, asideName(dir, era, 1)} {
		if found, err := exists(path); found || err != nil {
			return err
		}
	}
	return fmt.Errorf("data_dir is a link to %s, which is not there: mount its volume or, if that is a new one, make the folder", dir)
}

// exists fails if it cannot tell.
func exists(path string) (bool, error) {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
