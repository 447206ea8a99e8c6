package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// gapped returns a trimmed log of 30 blocks, and an archive that has wholly lost the segment of blocks 21 to 26, with its spine.
// Of the blocks up to 26, later ones name only 15, 22, 25 and 26.
func gapped(t *testing.T) (*ledgertest.Log, string) {
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height < 28 {
		l.Append("order")
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 27, Archive: marker}))
	snapshot := l.Checkpoint()
	a, address := newArchive(t, l, l.Span(1, 12), l.Span(13, 16), l.Span(17, 20), l.Span(27, 30))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	return l, address
}

// sharing returns a folder that has the blocks up to the last of some heights, and certificates of those alone.
func sharing(t *testing.T, l *ledgertest.Log, certified ...ledger.Height) string {
	dir := filepath.Join(t.TempDir(), "data")
	f, err := openFolder(dir, l.ID)
	check(t, err)
	low := ledger.Height(1)
	for _, high := range certified {
		check(t, f.save(l.Lineage, l.Span(low, high)))
		low = high + 1
	}
	check(t, f.closePacks())
	check(t, f.Store.Close())
	return dir
}

// unreadable returns the blocks that a recovered node could not serve. It needs a span whose last block is linked to its own.
func unreadable(t *testing.T, l *ledgertest.Log, dir, address string) (heights blockstore.Ranges) {
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	a, err := archive.Open(address, l.ID)
	check(t, err)
	linker := &archive.Linker{Reader: archive.NewReader(a, l.Lineage.Branch()), Local: []func(ledger.Height) (*ledger.Header, error){f.Header}}
	linked := func(h ledger.Height) bool {
		_, err := linker.Descend(t.Context(), &l.Block(l.Head().Height).Header, h)
		return err == nil
	}
	for h := ledger.Height(1); h <= l.Head().Height; h++ {
		if span, err := f.Read(h, 1); err == nil && withBodies(span.Blocks[0], f).Whole() && linked(span.Certificate.Tip.Height) {
			continue
		}
		if p, err := linker.Reader.Find(t.Context(), h, archive.WithBodies); err != nil || !linked(p.Name.High) {
			heights = heights.With(blockstore.Range{Low: h, High: h})
		}
	}
	return heights
}

// restoreAcrossGap returns what the recovery says is out of reach, and what then is.
func restoreAcrossGap(t *testing.T, l *ledgertest.Log, address string, dirs ...string) (said Damage, _ blockstore.Ranges) {
	draft := draftFrom(t, l, address, dirs...)
	dir := filepath.Join(t.TempDir(), "data")
	_, err := signed(t, l, draft).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), draft.History(draft.Damage)...)
	check(t, err)
	return draft.Damage, unreadable(t, l, dir, address)
}

func TestAFolderThatEndsInALostSegmentGivesAllThatCanBeLinked(t *testing.T) {
	useFaultyDisks(t)
	type heights = []ledger.Height
	for _, c := range []struct {
		certified heights
		lostFrom  ledger.Height
	}{
		{heights{10, 22, 24}, 23},
		{heights{10, 21, 24}, 22}, // block 22 shares the certificate of one that cannot be linked
		{heights{10, 18, 24}, 21}, // the archive has the rest, which block 22 links
		{heights{10, 25}, 26},
		{heights{14, 21}, 15},
		{heights{10, 21}, 13},
		{nil, 13},
	} {
		t.Run(fmt.Sprint(c.certified), func(t *testing.T) {
			l, address := gapped(t)
			var dirs []string
			if c.certified != nil {
				dirs = append(dirs, sharing(t, l, c.certified...))
			}
			damage, lost := restoreAcrossGap(t, l, address, dirs...)
			if want := (blockstore.Ranges{{Low: c.lostFrom, High: 26}}); !slices.Equal(lost, want) {
				t.Errorf("the node cannot serve %v, and could have served all but %v", lost, want)
			}
			said := damage.Missing
			for _, run := range damage.Unlinked {
				said = said.With(run)
			}
			if !slices.Equal(said, lost) {
				t.Errorf("the node cannot serve %v, and the recovery names %v", lost, said)
			}
		})
	}
}

// The gap hides that the folder has left the log at block 14. Block 15 is the last that hashes lead to, and the folder's is another.
func TestAFolderOfAnotherBranchLinksNothingAcrossAGap(t *testing.T) {
	useFaultyDisks(t)
	l, address := gapped(t)
	other := ledgertest.New(1, 3, 0)
	for other.Head().Height < 13 {
		other.Append("order")
	}
	for other.Head().Height < 24 {
		other.Append("rival")
	}
	damage, lost := restoreAcrossGap(t, l, address, sharing(t, other, 10, 15, 24))
	said := damage.Missing
	for _, run := range damage.Unlinked {
		said = said.With(run)
	}
	if want := (blockstore.Ranges{{Low: 13, High: 26}}); !slices.Equal(lost, want) || !slices.Equal(said, want) {
		t.Errorf("the node cannot serve %v, and the recovery names %v", lost, said)
	}
}

// The archive has lost blocks 13 to 16. An old copy of a node has dropped those too, and has their headers.
func TestAFolderWithOnlyTheHeadersOfALostSegmentLinksWhatIsBeforeIt(t *testing.T) {
	useFaultyDisks(t)
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height < 28 {
		l.Append("order")
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 27, Archive: marker}))
	snapshot := l.Checkpoint()
	a, address := newArchive(t, l, l.Span(1, 12), l.Span(17, 20), l.Span(21, 30))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))

	dir := filepath.Join(t.TempDir(), "data")
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.save(l.Lineage, l.Span(19, 22)))
	check(t, f.FillEvidence(&blockstore.Evidence{Proposals: l.Commit(1, 18).Proposals}))
	check(t, f.closePacks())
	check(t, f.Store.Close())

	damage, lost := restoreAcrossGap(t, l, address, dir)
	if !slices.Equal(lost, blockstore.Ranges{{Low: 13, High: 16}}) || len(damage.Unlinked) > 0 {
		t.Errorf("the node cannot serve %v, and the recovery calls %v cut off", lost, damage.Unlinked)
	}
}

func TestASegmentThatIsLostCostsOnlyItself(t *testing.T) {
	useFaultyDisks(t)
	l, address := gapped(t)
	a, err := archive.Open(address, l.ID)
	check(t, err)
	_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(21, 26)})
	check(t, err)
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
		check(t, os.Remove(object(t, address, kind, 26)))
	}
	damage, lost := restoreAcrossGap(t, l, address)
	if want := (blockstore.Ranges{{Low: 21, High: 26}}); !slices.Equal(lost, want) || !slices.Equal(damage.Missing, want) || len(damage.Unlinked) > 0 {
		t.Errorf("the node cannot serve %v, and the recovery names %v and %v", lost, damage.Missing, damage.Unlinked)
	}
}

// The archive has lost blocks 501 to 520 with their spine, and every way down leads through block 511.
func TestARecoveryCallsNoBuriedBlockCutOff(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height < 528 {
		l.Append("order")
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 521, Archive: marker}))
	snapshot := l.Checkpoint()
	a, address := newArchive(t, l, l.Span(1, 200), l.Span(201, 300), l.Span(301, 500), l.Span(521, 530))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	if cut := draftFrom(t, l, address).Damage.Unlinked; !slices.Equal(cut, blockstore.Ranges{{Low: 201, High: 500}}) {
		t.Errorf("it calls %v cut off", cut)
	}
}

// No later header names a block below 15, but the charter names block 10.
func TestALostSegmentCutsOffNoEarlierRound(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height < 28 {
		if l.Append("order").Height == 10 {
			l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
		}
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 27, Archive: marker}))
	snapshot := l.Checkpoint()
	a, address := newArchive(t, l, l.Span(1, 10), l.Span(11, 12), l.Span(17, 30))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	if unlinked := draftFrom(t, l, address).Damage.Unlinked; !slices.Equal(unlinked, blockstore.Ranges{{Low: 11, High: 12}}) {
		t.Errorf("the recovery calls %v cut off", unlinked)
	}
}
