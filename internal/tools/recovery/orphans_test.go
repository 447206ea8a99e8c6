package recovery

import (
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// busy returns a log with more blocks than one certificate may cover, and an archive that has them in one segment, well certified.
func busy(t *testing.T) (*ledgertest.Log, string) {
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height < 300 {
		l.Append("order")
	}
	a, address := newArchive(t, l)
	_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(1, 100), *l.Span(101, 200), *l.Span(201, 300)})
	check(t, err)
	return l, address
}

func wantProven(t *testing.T, l *ledgertest.Log, dir string, want blockstore.Range) {
	t.Helper()
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	if proven := f.Inventory().Proven; !slices.Equal(proven, blockstore.Ranges{want}) {
		t.Errorf("it has evidence enough of %v, and not of %v", proven, want)
	}
}

func TestALongSegmentIsSavedWithEnoughCertificates(t *testing.T) {
	useFaultyDisks(t)
	l, address := busy(t)
	dir := t.TempDir()
	_, err := openArchived(t, l, address).SaveGivenUp(t.Context(), 1, dir, false)
	check(t, err)
	wantProven(t, l, dir+"/after-the-base", blockstore.Range{Low: 2, High: 300})
	wantSaved(t, dir+"/after-the-base", l, 2, 300)
}

func TestALongSegmentIsRestoredWithEnoughCertificates(t *testing.T) {
	useFaultyDisks(t)
	l, address := busy(t)
	dir := filepath.Join(t.TempDir(), "data")
	_, err := signed(t, l, draftFrom(t, l, address)).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	wantProven(t, l, dir, blockstore.Range{Low: 1, High: 300})
}

// Earlier releases saved such folders, and a liar can leave such blocks on any disk.
func TestOrphansAreFoundInBlocksWithTooFewCertificates(t *testing.T) {
	useFaultyDisks(t)
	l, _ := busy(t)
	dir := filepath.Join(t.TempDir(), "data")
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.save(l.Lineage, l.Span(2, 300)))
	check(t, f.Close())
	wantSaved(t, dir, l, 2, 300)
}

func TestOrphansAreFoundOnEitherSideOfRot(t *testing.T) {
	l, snapshot := sample()
	eachRot(t, l, snapshot, func(t *testing.T, rotten func() string) {
		o := &Orphans{lineage: ledger.NewLineage(l.Genesis), found: map[placed]*Orphan{}}
		check(t, o.AddFolder(rotten()))
		if len(o.found) < 7 || len(o.found)+len(o.Gaps) != 8 {
			t.Errorf("it finds %d of the 8 entries, and its gaps are %q", len(o.found), o.Gaps)
		}
	})
}
