package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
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
		o := NewRemains(l.Genesis)
		check(t, o.AddFolder(rotten()))
		if len(o.found) < 7 || len(o.found)+len(o.Gaps()) != 8 {
			t.Errorf("it finds %d of the 8 entries, and its gaps are %q", len(o.found), o.Gaps())
		}
	})
}

// orphansAfter returns what NewOrphans would, if the node that it asked had yet to copy the history.
func orphansAfter(t *testing.T, l *ledgertest.Log, plan *Plan) *Orphans {
	o := NewRemains(l.Genesis)
	o.era = plan.Era()
	o.base = *plan.Base()
	o.kept[o.base.Hash()] = true
	check(t, o.lineage.AddRecovery(&plan.Recovery.Signed))
	return o
}

func TestWhatARecoveryWithoutTheArchiveGivesUpIsListed(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	type kinds = []archive.Kind
	for _, lost := range []kinds{nil, {archive.Evidence}, {archive.Outlines}, {archive.Evidence, archive.Outlines}} {
		a, address := newArchive(t, l, l.Span(1, 4), l.Span(5, 8), l.Span(9, 10))
		check(t, a.PutRecovery(t.Context(), marker, &plan.Recovery.Signed)) // as the new era's nodes do
		for _, kind := range lost {
			check(t, os.Remove(object(t, address, kind, 10)))
		}
		o := orphansAfter(t, l, plan)
		check(t, o.AddArchive(t.Context(), address))
		if wantFound(t, o, l, 8, 10); o.from != l.Block(8).First {
			t.Errorf("without %v, it would search the log from position %d", lost, o.from)
		}
	}
	if orphansAfter(t, l, plan).AddArchive(t.Context(), "file://"+t.TempDir()) == nil {
		t.Error("an empty folder passes for an archive")
	}
}

func TestOrphansAreFoundOnTheArchivesBranchBelowTheBase(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	other := l.Fork()
	other.Append("given up")
	l.Append("kept")
	l.Append("kept too")
	_, address := newArchive(t, l, l.Span(1, 8), other.Span(9, 11), l.Span(9, 12))
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 12}.write(t, l, snapshot)))
	check(t, o.AddArchive(t.Context(), address))
	wantFound(t, o, other, 11, 11)
}

func TestOrphansNamesWhatTheArchiveHasLost(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	all := []archive.Kind{archive.Bodies, archive.Outlines, archive.Evidence}
	cut := func(path string) error { return os.Truncate(path, 10) }
	for i, c := range []struct {
		height ledger.Height
		kinds  []archive.Kind
		damage func(string) error
	}{{9, all[:1], os.Remove}, {9, all, os.Remove}, {10, all[:1], os.Remove}, {10, all, cut}} {
		_, address := newArchive(t, l, l.Span(1, 8), l.Span(9, 9), l.Span(10, 10))
		var err error
		for _, kind := range c.kinds {
			err = errors.Join(err, c.damage(object(t, address, kind, c.height)))
		}
		o := orphansAfter(t, l, plan)
		check(t, errors.Join(err, o.AddArchive(t.Context(), address)))
		if want := fmt.Sprint(blockstore.Range{Low: c.height, High: c.height}); len(o.found) != 2 || len(o.Gaps()) != 1 || !strings.Contains(o.Gaps()[0], want) {
			t.Errorf("case %d: it finds %d entries, and its gaps are %q", i, len(o.found), o.Gaps())
		}
	}
}

func TestAListOfALogThatCannotGoOnNamesALostSegment(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 9}.write(t, l, snapshot))
	for _, recovered := range []bool{false, true} {
		o := NewRemains(l.Genesis)
		if recovered {
			check(t, o.lineage.AddRecovery(&plan.Recovery.Signed))
		}
		_, address := newArchive(t, l, l.Span(1, 5), l.Span(8, 10))
		check(t, o.AddArchive(t.Context(), address))
		if want := fmt.Sprint(blockstore.Range{Low: 6, High: 7}); len(o.Gaps()) != 1 || !strings.Contains(o.Gaps()[0], want) {
			t.Errorf("recovered %t: its gaps are %q", recovered, o.Gaps())
		}
	}
}

// To compare those entries with the log's, it would have to read the log through the gap, and would then list nothing.
func TestOrphansSaysThatAGapCutsOffOldBlocks(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	_, address := newArchive(t, l, l.Span(1, 5), l.Span(8, 10))
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 9}.write(t, l, snapshot)))
	check(t, o.AddArchive(t.Context(), address))
	if len(o.found) != 1 || o.from != l.Block(10).First || len(o.Gaps()) != 1 || !strings.Contains(o.Gaps()[0], "up to 5") {
		t.Errorf("it finds %d entries, from position %d, and its gaps are %q", len(o.found), o.from, o.Gaps())
	}
}

func TestAReceiptFromBelowAGapKeepsNoOrphanOffTheLists(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 8}.write(t, l, snapshot)))
	o.read = func(_ context.Context, q client.Query) iter.Seq2[client.Entry, error] {
		return func(yield func(client.Entry, error) bool) {
			if q.From < l.Block(7).First {
				yield(client.Entry{}, errors.New("no node has it"))
			} else {
				yield(client.Entry{Position: 20, Entry: l.Receipt(7).Entry}, nil)
			}
		}
	}
	for _, position := range []ledger.Position{0, 6, 7} {
		check(t, o.AddReceipt(l.Receipt(position)))
	}
	list, err := o.List(t.Context())
	if check(t, err); len(list) != 3 || len(o.Gaps()) != 3 || !strings.Contains(o.Gaps()[2], "could not be read from position 0") {
		t.Errorf("it lists %d entries, and its gaps are %q", len(list), o.Gaps())
	}
	wantFates(t, o, Moved, Unknown, Unknown)
}

// Any node can write to the archive.
func TestAForgedAbandonedSegmentGivesNoOrphans(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	other := l.Fork()
	other.Append("never certified")
	l.Append("certified")
	l.Append("certified too")
	for name, forge := range map[string]func(*ledger.Span){
		"too few have voted":           func(s *ledger.Span) { s.Certificate.Votes = s.Certificate.Votes[:1] },
		"the leader has not signed":    func(s *ledger.Span) { s.Blocks[0].Signature[0] ^= 1 },
		"a block is of another branch": func(s *ledger.Span) { s.Blocks[0] = other.Block(11).Block },
	} {
		forged := l.Span(11, 12)
		forged.Blocks[0] = new(*forged.Blocks[0])
		forge(forged)
		_, address := newArchive(t, l, l.Span(1, 10), forged)
		o := orphansAfter(t, l, plan)
		check(t, o.AddArchive(t.Context(), address))
		if len(o.found) > 0 || len(o.Gaps()) == 0 {
			t.Errorf("%s: it has found %d entries, and its gaps are %q", name, len(o.found), o.Gaps())
		}
	}
}

// Era 1 gave up both orders. The hospital sent the second again as it was, and era 2 gave it up too.
func TestASecondRecoveryListsAnOrphanOnceAndMarksThoseOfTheFirst(t *testing.T) {
	l, _ := sample()
	first, second := l.Head().Round, l.Head().Round
	second.Generation = second.Generation.NextEra()
	for _, again := range []Fate{Lost, Uncertified} {
		o := NewRemains(l.Genesis)
		o.base.Round = second
		o.read = func(context.Context, client.Query) iter.Seq2[client.Entry, error] {
			return func(func(client.Entry, error) bool) {}
		}
		order := ledger.Entry{Writer: "ward", Sequence: 1, Payload: []byte("warfarin")}
		o.add(1, ledger.Entry{Writer: "clinic", Sequence: 1}, Lost, first)
		o.add(2, order, Lost, first)
		o.add(3, order, again, second)
		list, err := o.List(t.Context())
		if check(t, err); len(list) != 2 {
			t.Fatalf("it lists %d entries", len(list))
		}
		if !list[0].Earlier || list[0].Era != 0 || list[1].Earlier || list[1].Era != 1 || list[1].Fate != Lost {
			t.Errorf("it lists %+v and %+v", *list[0], *list[1])
		}
	}
}

// Nothing of era 1 was left, so era 2 too went on from a block of era 0.
func TestOrphansOfAnEraThatARecoveryWentBackBehindAreMarked(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	first, second := l.Head().Round, l.Head().Round
	second.Generation = second.Generation.NextEra()
	end := plan.Base().End()
	for _, base := range []ledger.Height{7, 5} {
		o := orphansAfter(t, l, plan)
		o.era, o.base = 2, l.Block(base).Header
		o.add(end-1, ledger.Entry{Writer: "below"}, Lost, first) // of another branch, unless era 2 goes back further
		o.add(end, ledger.Entry{Writer: "above"}, Lost, first)
		o.add(end, ledger.Entry{Writer: "again"}, Lost, second)
		list, err := o.List(t.Context())
		if check(t, err); len(list) != 3 {
			t.Fatalf("it lists %d entries", len(list))
		}
		want := map[string]bool{"below": base == 7, "above": true}
		for _, orphan := range list {
			if orphan.Earlier != want[orphan.Writer] {
				t.Errorf("from block %d, it lists %+v", base, *orphan)
			}
		}
	}
}

// The log has discarded positions 20 to 29 and 40 to 49. One orphan was sent again between the gaps, and one after them.
func TestOrphansAreListedAcrossSeveralGaps(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 9}.write(t, l, snapshot)))
	resent := map[ledger.Position]string{35: "between", 55: "after"}
	o.read = func(_ context.Context, q client.Query) iter.Seq2[client.Entry, error] {
		return func(yield func(client.Entry, error) bool) {
			for p := q.From; p < 60; p++ {
				if tens := p / 10; tens == 2 || tens == 4 {
					yield(client.Entry{}, &client.GoneError{First: (tens + 1) * 10})
					return
				} else if !yield(client.Entry{Position: p, Entry: ledger.Entry{Writer: resent[p]}}, nil) {
					return
				}
			}
		}
	}
	o.from = 10
	for i, writer := range []string{"between", "after", "nowhere"} {
		o.add(o.from+ledger.Position(i), ledger.Entry{Writer: writer}, Lost, l.Head().Round)
	}
	list, err := o.List(t.Context())
	check(t, err)
	if len(list) != 3 || list[0].Fate != Moved || list[1].Fate != Moved || list[2].Fate != Unknown {
		t.Errorf("it lists %+v", list)
	}
}
