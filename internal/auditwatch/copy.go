package auditwatch

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A copy is a folder of evidence bundles:
//
//	lineage.evidence           the charters, as a [charterstore.Store]
//	headers/N/HEIGHT.evidence  a page: the verified proposals and certificates of pageBlocks heights, in the order they came
//	runs.evidence              the two ends of each run, saved after the pages that hold the run
//	alarms/NAME/               what each alarm rests on
const (
	alarmsFolder  = "alarms"
	headersFolder = "headers"
	runsFile      = "runs" + audit.BundleSuffix

	pageBlocks     = 1 << 12
	pagesPerFolder = 1 << 10
	cachedPages    = 4
)

// A page is the decoded file of the heights from first on.
type page struct {
	first ledger.Height
	// blocks has the last proposal written at each height. There is an earlier one only if a recovery gave that up.
	blocks [pageBlocks]*ledger.Proposal
}

func (p *page) add(proposals []ledger.Proposal) {
	for i := range proposals {
		if h := proposals[i].Height; pageOf(h) == p.first {
			p.blocks[h-p.first] = &proposals[i]
		}
	}
}

func pageOf(h ledger.Height) ledger.Height { return h - h%pageBlocks }

func pageFile(h ledger.Height) string {
	return filepath.Join(headersFolder, fmt.Sprintf("%06d", h/pageBlocks/pagesPerFolder), fmt.Sprintf("%012d%s", pageOf(h), audit.BundleSuffix))
}

// pages stores headers by height. After a failure of the disk it does nothing more, and err says why.
type pages struct {
	folder disk.Folder
	cached []*page // the last was used last
	err    error

	// unwritten is what flush has yet to add to each page. A head comes before the headers that join it to
	// the copy, and an audit that read the copy between the two would not be decided.
	unwritten map[ledger.Height][]byte
}

// records reads the page that has a height.
func (s *pages) records(h ledger.Height) (records []audit.Record) {
	if s.unwritten[pageOf(h)] != nil {
		s.flush()
	}
	if s.err == nil {
		records, s.err = mendBundle(s.folder, pageFile(h))
	}
	return records
}

// mendBundle reads a bundle, and takes torn bytes out of it, since they would leave an audit undecided for ever.
// That moves its records, so it first removes any files that index them.
func mendBundle(folder disk.Folder, name string, indexes ...string) ([]audit.Record, error) {
	records, skipped, err := readBundle(folder.Path(name))
	if err != nil || skipped == 0 {
		return records, err
	}
	for _, index := range indexes {
		if err := errors.Join(folder.Remove(index), folder.FS.SyncDir(folder.Dir)); err != nil {
			return records, err
		}
	}
	return records, folder.Replace(name, bundleOf(records))
}

func (s *pages) page(h ledger.Height) *page {
	var p *page
	if i := slices.IndexFunc(s.cached, func(p *page) bool { return p.first == pageOf(h) }); i >= 0 {
		p = s.cached[i]
		s.cached = slices.Delete(s.cached, i, i+1)
	} else {
		p = &page{first: pageOf(h)}
		for _, r := range s.records(h) {
			if r.Commit != nil {
				p.add(r.Commit.Proposals)
			}
		}
	}
	if len(s.cached) == cachedPages {
		s.cached = slices.Delete(s.cached, 0, 1)
	}
	s.cached = append(s.cached, p)
	return p
}

// at returns the block at a height, or nil.
func (s *pages) at(h ledger.Height) *ledger.Proposal { return s.page(h).blocks[h%pageBlocks] }

// put adds some verified proposals, which are in order of height, and their verified certificates.
func (s *pages) put(proposals []ledger.Proposal, certificates []ledger.Certificate) {
	for len(proposals) > 0 {
		p := s.page(proposals[0].Height)
		count := slices.IndexFunc(proposals, func(b ledger.Proposal) bool { return pageOf(b.Height) != p.first })
		if count < 0 {
			count = len(proposals)
		}
		bundle := audit.AppendRecord(nil, audit.Record{Commit: &ledger.Commit{Proposals: proposals[:count]}})
		for _, c := range certificates {
			if pageOf(c.Tip.Height) == p.first {
				bundle = audit.AppendRecord(bundle, audit.Record{Commit: &ledger.Commit{Certificate: c}})
			}
		}
		s.unwritten[p.first] = append(s.unwritten[p.first], bundle...)
		p.add(proposals[:count])
		proposals = proposals[count:]
	}
	if len(s.unwritten) > cachedPages {
		s.flush()
	}
}

// flush makes durable all that has been put, the lowest page first.
func (s *pages) flush() {
	for _, first := range slices.Sorted(maps.Keys(s.unwritten)) {
		if s.err == nil {
			s.err = s.appendTo(pageFile(first), s.unwritten[first])
		}
	}
	clear(s.unwritten)
}

func (s *pages) appendTo(name string, bundle []byte) error {
	files, path := s.folder.FS, s.folder.Path(name)
	if err := files.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := files.Open(path, vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err == nil && size == 0 {
		err = files.SyncDir(filepath.Dir(path))
	}
	if err == nil {
		_, err = file.WriteAt(bundle, size)
	}
	return errors.Join(err, file.Sync())
}

// readBundle takes a missing file for an empty one.
func readBundle(path string) (records []audit.Record, skipped int64, _ error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	skipped, err = audit.ReadBundle(bytes.NewReader(data), func(r audit.Record) { records = append(records, r) })
	return records, skipped, err
}

func bundleOf(records []audit.Record) (bundle []byte) {
	for _, r := range records {
		bundle = audit.AppendRecord(bundle, r)
	}
	return bundle
}

// IsCopy reports whether a watcher keeps its evidence in a folder.
func IsCopy(dir string) bool {
	_, noRuns := os.Stat(filepath.Join(dir, runsFile))
	_, noHeaders := os.Stat(filepath.Join(dir, headersFolder))
	return noRuns == nil && noHeaders == nil
}

// IsOwnFile reports whether [Bundles] covers a name in a copy's folder, or the file holds no evidence.
func IsOwnFile(name string) bool {
	return slices.Contains([]string{headersFolder, runsFile, nodesFile, charterstore.BundleFile, charterstore.IndexFile}, name)
}

// Bundles visits the files of a copy that hold a part of its evidence, or all of it if that is nil. It leaves out the alarms.
func Bundles(dir string, part *blockstore.Selection, visit func(path string) error) error {
	if part == nil {
		part = &blockstore.Selection{Heights: ranges.Ranges{blockstore.EveryHeight}, Head: true}
	}
	heights := part.Heights
	var before, after []string
	if part.Head {
		runs, err := readRuns(dir)
		if err != nil {
			return err
		}
		for _, r := range runs {
			heights = heights.With(ranges.Range{Low: r.high.Height, High: r.high.Height})
		}
		// A running watcher writes charters, then pages, then runs. So the charters are read again, for any new pages.
		before = []string{filepath.Join(dir, charterstore.BundleFile), filepath.Join(dir, runsFile)}
		after = before[:1]
	}
	var chosen []string
	err := filepath.WalkDir(filepath.Join(dir, headersFolder)+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != audit.BundleSuffix {
			return err
		}
		var first ledger.Height
		if _, err := fmt.Sscanf(entry.Name(), "%d", &first); err != nil || heights.Overlaps(ranges.Range{Low: first, High: first + pageBlocks - 1}) {
			chosen = append(chosen, path)
		}
		return nil
	})
	for _, path := range slices.Concat(before, chosen, after) {
		if err := visit(path); err != nil {
			return err
		}
	}
	return err
}
