package recovery

import (
	"bytes"
	"errors"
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

func TestARecoveryNamesEachFolderThatAloneHasOldEntries(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	furthest := survivor{l.Head().Height, []ledger.Height{2, 3}}.write(t, l, snapshot)
	oldest := survivor{top: 4}.write(t, l, snapshot)
	draft := draftFrom(t, l, "", furthest, oldest)
	history := draft.History(draft.Damage)
	if len(draft.Damage.Missing) > 0 || !slices.Equal(history, []string{furthest, oldest}) {
		t.Fatalf("it says that %v are missing, and that the history is in %v", draft.Damage.Missing, history)
	}
	plan := signed(t, l, draft)
	dir := filepath.Join(t.TempDir(), "data")
	for _, dir := range []string{dir, furthest} { // a node may be given its own folder
		_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), history...)
		check(t, err)
		wantServed(t, l, dir)
	}
}

// Only the second folder links the first one's blocks to the base.
func TestHistoryMayBeGivenInAnyOrder(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	oldest := survivor{top: 4}.write(t, l, snapshot)
	furthest := survivor{l.Head().Height, []ledger.Height{2, 3}}.write(t, l, snapshot)
	dir := filepath.Join(t.TempDir(), "data")
	_, err := planFrom(t, l, furthest, oldest).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), oldest, furthest)
	check(t, err)
	wantServed(t, l, dir)
}

func TestHistoryThatIsGivenLateIsCopied(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	plan := planFrom(t, l, claimingAll(t, l, snapshot))
	keys := keysWithTicket(t, plan, l.Seat(0).Node)
	dir := filepath.Join(keys, "data")
	for _, history := range [][]string{nil, {plan.Holder}} {
		_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys, history...)
		check(t, err)
	}
	wantServed(t, l, dir)
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	if !bytes.Equal(f.found.HardState, plan.Recovery.HardState(l.Seat(0).Node, true)) {
		t.Error("the node has lost its seat")
	}
}

// archiveLackingAnOldSegment returns an archive of trimmed's log that has lost the bodies of blocks 3 and 4.
func archiveLackingAnOldSegment(t *testing.T, l *ledgertest.Log, snapshot *state.Snapshot) string {
	a, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, l.Head().Height))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	check(t, os.Remove(object(t, address, archive.Bodies, 4)))
	return address
}

func wantBlocks(t *testing.T, l *ledgertest.Log, dir string, top ledger.Height) {
	t.Helper()
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	if lacking, err := f.unsound(blockstore.Ranges{{Low: 1, High: top}}); err != nil || len(lacking) > 0 {
		t.Errorf("the node lacks %v: %v", lacking, err)
	}
}

func TestHistoryIsCopiedFromAFolderThatEndsBelowThePlan(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	early := survivor{top: 5}.write(t, l, snapshot)
	draft := draftFrom(t, l, archiveLackingAnOldSegment(t, l, snapshot), early)
	plan := signed(t, l, draft)
	for _, dir := range []string{filepath.Join(t.TempDir(), "data"), early} {
		outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), draft.History(draft.Damage)...)
		if check(t, err); len(outcome.Uncopied) > 0 {
			t.Errorf("it says that %v were not copied", outcome.Uncopied)
		}
		wantBlocks(t, l, dir, 5)
	}
}

// The plan is made without the folder, so it has nothing that links it.
func TestHistoryThatCannotBeLinkedIsNamedAndCanBeCopiedLater(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	plan := signed(t, l, draftFrom(t, l, archiveLackingAnOldSegment(t, l, snapshot)))
	own, keys := survivor{top: 5}.write(t, l, snapshot), t.TempDir()
	give := func(want blockstore.Ranges, history ...string) {
		t.Helper()
		outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, own, keys, history...)
		if check(t, err); !slices.Equal(outcome.Uncopied, want) {
			t.Errorf("it says that %v were not copied, and not %v", outcome.Uncopied, want)
		}
	}
	for range 2 {
		give(blockstore.Ranges{{Low: 1, High: 5}}, own)
	}
	f, err := openFolder(own, l.ID)
	check(t, err)
	span := l.Span(6, 10) // as the running node would fetch it
	check(t, f.fill(&blockstore.Chain{Blocks: span.Blocks, Certificates: []ledger.Certificate{span.Certificate}}))
	check(t, f.Close())
	give(nil, own)
	wantBlocks(t, l, own, 5)
}

// Each acceptor keeps only its share of the packs.
func TestOldBlocksWhosePacksAreSplitAmongFoldersAreNotCalledLost(t *testing.T) {
	useFaultyDisks(t)
	l := ledgertest.New(1, 3, 0)
	l.Append("whole")
	split := l.List(state.Controls{}, l.Pack(ledgertest.Entry(1, "first")), l.Pack(ledgertest.Entry(2, "second")))
	l.Append("whole too")
	l.Append("more")
	l.Append("kept")
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 6, Archive: marker}))
	snapshot := l.Checkpoint()
	sharer := func(s survivor, pack int) string {
		dir := s.write(t, l, snapshot)
		f, err := openFolder(dir, l.ID)
		check(t, err)
		share := split.Outline()
		share.Packs[pack].Body = split.Packs[pack].Body
		_, err = f.keep([]*ledger.Block{share})
		check(t, errors.Join(err, f.closePacks(), f.Store.Close()))
		return dir
	}
	for _, address := range []string{"", archiveLackingAnOldSegment(t, l, snapshot)} {
		for _, other := range []survivor{{l.Head().Height, []ledger.Height{2, 3, 4, 5}}, {top: 2}} { // the second has the pack, and not its block
			draft := draftFrom(t, l, address, sharer(survivor{l.Head().Height, []ledger.Height{3}}, 0), sharer(other, 1))
			history := draft.History(draft.Damage)
			if len(draft.Damage.Missing)+len(draft.Damage.Unlinked) > 0 || len(history) != 2 {
				t.Errorf("the damage is %+v, and the history is said to be in %v", draft.Damage, history)
			}
			dir := filepath.Join(t.TempDir(), "data")
			_, err := signed(t, l, draft).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), history...)
			check(t, err)
			wantBlocks(t, l, dir, l.Head().Height)
		}
	}
}

// Era 1 went on from block 5, and set aside a folder that has two blocks more.
func TestOldBlocksOfAFolderThatEndsOnGivenUpOnesAreNotCalledLost(t *testing.T) {
	useFaultyDisks(t)
	l := ledgertest.New(1, 3, 0)
	for range 4 {
		l.Append("kept")
	}
	old := l.Fork()
	old.Append("given up")
	old.Append("given up too")
	for i := range l.Nodes {
		l.Nodes[i].Seat.Incarnation++
	}
	charter := l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2))
	l.Open(charter)
	for l.Head().Height < 11 {
		l.Append("of era 1")
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 11, Archive: marker}))
	snapshot := l.Checkpoint()
	for _, lost := range []blockstore.Ranges{nil, {{Low: 6, High: 7}}} {
		a, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 5), l.Span(6, 7), l.Span(8, l.Head().Height))
		check(t, errors.Join(a.PutRecovery(t.Context(), marker, charter.Recovery), a.PutSnapshot(t.Context(), marker, 1, snapshot)))
		check(t, os.Remove(object(t, address, archive.Bodies, 5)))
		if lost != nil { // the folder has other blocks at those heights
			check(t, os.Remove(object(t, address, archive.Bodies, 7)))
		}
		aside := survivor{top: 7}.write(t, old, snapshot)
		draft := draftFrom(t, l, address, aside)
		history := draft.History(draft.Damage)
		if !slices.Equal(draft.Damage.Missing, lost) || len(draft.Damage.Unlinked) > 0 || !slices.Equal(history, []string{aside}) {
			t.Fatalf("the damage is %+v, and the history is said to be in %v", draft.Damage, history)
		}
		dir := filepath.Join(t.TempDir(), "data")
		_, err := signed(t, l, draft).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), history...)
		check(t, err)
		wantBlocks(t, l, dir, 5)
	}

	draft := draftFrom(t, l, "", survivor{l.Head().Height, []ledger.Height{3, 7}}.write(t, l, snapshot), survivor{top: 7}.write(t, old, snapshot))
	if !slices.Equal(draft.Damage.Missing, blockstore.Ranges{{Low: 7, High: 7}}) {
		t.Errorf("with no archive, it says that %v are missing", draft.Damage.Missing)
	}
	dir := filepath.Join(t.TempDir(), "data")
	_, err := signed(t, l, draft).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), draft.History(draft.Damage)...)
	check(t, err)
	wantBlocks(t, l, dir, 6)
}

// The archive has lost all of blocks 1 to 8, so no hash leads to those of the folder that era 1 set aside.
func TestCutOffBlocksOfAFolderThatEndsOnGivenUpOnesAreSaidToSurvive(t *testing.T) {
	useFaultyDisks(t)
	l := ledgertest.New(1, 3, 0)
	for range 4 {
		l.Append("kept")
	}
	old := l.Fork()
	old.Append("given up")
	old.Append("given up too")
	for i := range l.Nodes {
		l.Nodes[i].Seat.Incarnation++
	}
	charter := l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2))
	l.Open(charter)
	for l.Head().Height < 11 {
		l.Append("of era 1")
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 11, Archive: marker}))
	snapshot := l.Checkpoint()
	a, address := newArchive(t, l, l.Span(9, l.Head().Height))
	check(t, errors.Join(a.PutRecovery(t.Context(), marker, charter.Recovery), a.PutSnapshot(t.Context(), marker, 1, snapshot)))
	damage := draftFrom(t, l, address, survivor{top: 7}.write(t, old, snapshot)).Damage
	if !slices.Equal(damage.Unlinked, blockstore.Ranges{{Low: 1, High: 5}}) || !slices.Equal(damage.Missing, blockstore.Ranges{{Low: 6, High: 8}}) {
		t.Errorf("the damage is %+v", damage)
	}
}
