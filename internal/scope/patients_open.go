package scope

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// OutlinesAreGone reports whether the log has given up any outlines, so that the sets cannot be made again.
func OutlinesAreGone(m *state.Membership) bool { return oldestGo(m) || len(m.Custody.Lost) > 0 }

// oldestGo reports whether the log has discarded its oldest outlines, or let them expire.
func oldestGo(m *state.Membership) bool {
	return m.KeepFrom > 1 && (!m.HasArchive() || m.ArchivedFrom > 1) || m.Custody.ExpiredBelow > 1
}

// open publishes what the disk has of this node's chain, and removes the rest.
func (p *Patients) open(ctx context.Context) error {
	folder := p.config.Folder
	era := p.era()
	files, err := p.readRuns()
	if err != nil {
		return err
	}
	for i := range files {
		if files[i], err = p.surviving(ctx, files[i]); err != nil {
			return err
		}
	}
	runs, err := p.inOrder(ctx, slices.DeleteFunc(files, func(file *fileRun) bool { return file == nil }))
	if err != nil {
		return err
	}
	if err := p.removeAllBut(runs); err != nil {
		return err
	}
	if err := folder.FS.SyncDir(folder.Path(runsDir)); err != nil {
		return err
	}
	known, err := p.readOrigins(ctx)
	if err != nil {
		return err
	}
	signed, err := p.readSigned(ctx)
	if err != nil {
		return err
	}
	p.change(func(v *view) {
		v.runs, v.era, v.origins, v.signed = runs, era, known, signed
		v.known = new(knownVisits)
		if len(runs) > 0 {
			v.high = runs[len(runs)-1].extent().Tip.Height
		}
	})
	return nil
}

// readRuns returns the sound files.
func (p *Patients) readRuns() (files []*fileRun, _ error) {
	folder := p.config.Folder
	if err := folder.FS.MkdirAll(folder.Path(runsDir)); err != nil {
		return nil, err
	}
	sizes, err := folder.List(runsDir)
	if err != nil {
		return nil, err
	}
	for name, size := range sizes {
		if file, err := openRun(folder, filepath.Join(runsDir, name), int(size)); err == nil {
			files = append(files, file)
		} else if !errors.Is(err, errDamaged) && !disk.Unreadable(err) {
			return nil, err
		}
	}
	return files, nil
}

// inOrder leaves out the files that a merge had yet to remove. It joins any that overlap, as another folder's may after a recovery.
func (p *Patients) inOrder(ctx context.Context, files []*fileRun) (runs []run, err error) {
	slices.SortFunc(files, func(a, b *fileRun) int {
		return cmp.Or(cmp.Compare(a.covered.Low, b.covered.Low), cmp.Compare(b.covered.Tip.Height, a.covered.Tip.Height))
	})
	for _, file := range files {
		switch last := len(runs) - 1; {
		case last < 0 || runs[last].extent().Tip.Height < file.covered.Low:
			runs = append(runs, file)
		case runs[last].extent().Tip.Height < file.covered.Tip.Height:
			if runs[last], err = merge(ctx, p.config.Folder, p.parting(), runs[last], file); err != nil {
				return nil, err
			}
		}
	}
	return runs, nil
}

func (p *Patients) removeAllBut(runs []run) error {
	unused, err := p.config.Folder.List(runsDir)
	for _, r := range runs {
		delete(unused, filepath.Base(runName(r.extent())))
	}
	for name := range unused {
		err = errors.Join(err, p.config.Folder.Remove(filepath.Join(runsDir, name)))
	}
	return err
}

// surviving returns a file with what the recoveries have kept of another, or nil. Outlines give an exact run, so it cuts none while they are all there.
func (p *Patients) surviving(ctx context.Context, file *fileRun) (*fileRun, error) {
	if survives, err := p.survives(ctx, file.covered.Tip); err != nil || survives {
		return file, err
	}
	base, known := p.lastKept(file.covered.Tip)
	if !known || base == file.covered.Tip || base.Height < file.covered.Low || !OutlinesAreGone(p.config.Membership()) {
		return nil, nil //nolint:nilnil // nothing survives
	}
	header, err := p.header(ctx, base.Height)
	if isGone(err) {
		return nil, nil //nolint:nilnil // nothing says where to cut
	} else if err != nil {
		return nil, err
	}
	kept, err := cut(ctx, p.config.Folder, p.parting(), file, file.covered.through(extentOf(header)))
	if errors.Is(err, errDamaged) {
		return nil, nil //nolint:nilnil // as for any damaged file
	}
	return kept, err
}

func (p *Patients) lastKept(block ledger.Tip) (_ ledger.Tip, known bool) {
	return LastKept(p.config.Recoveries(), block)
}

// LastKept returns the last block of a block's chain that is still in the log, by the word of the recoveries. That is not known after a fork.
func LastKept(recoveries []*ledger.Recovery, block ledger.Tip) (_ ledger.Tip, known bool) {
	for _, r := range recoveries {
		switch {
		case r.Era() <= block.Round.Generation.Era():
		case len(r.Proof) > 0, r.Overrides(block) && (r.Base.Height >= block.Height || block.Round.Less(r.Base.Round)):
			return block, false
		case r.Overrides(block):
			block = r.Base
		}
	}
	return block, true
}

// survives reports whether a block that this node once committed is still in the log. Only a recovery can have given it up.
func (p *Patients) survives(ctx context.Context, block ledger.Tip) (bool, error) {
	if block.Round.Generation.Era() == p.era() {
		return true, nil
	} else if head, _ := p.config.Head(); block.Height > head.Height {
		return false, nil
	}
	own, err := p.header(ctx, block.Height)
	if isGone(err) {
		kept, known := p.lastKept(block)
		return known && kept == block, nil
	}
	return err == nil && own.Hash() == block.Hash, err
}

func (p *Patients) header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	return p.config.Log.Header(ctx, height)
}

func (p *Patients) readOrigins(ctx context.Context) (*origins, error) {
	known, err := disk.ReadItem[origins](p.config.Folder, originsFile)
	if err = disk.UnlessUnreadable(err); err != nil {
		return nil, err
	}
	if known != nil {
		if survives, err := p.survives(ctx, known.tip); err != nil || survives {
			return known, err
		}
	}
	known = &origins{version: formatVersion}
	if known.tip, known.hospitals, err = p.config.Origins(ctx); err != nil {
		return nil, err
	}
	return known, disk.ReplaceItems(p.config.Folder, originsFile, known)
}
