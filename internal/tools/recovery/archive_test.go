package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// object returns the path of the archive's one object of a kind that ends at a height.
func object(t *testing.T, address string, kind archive.Kind, high ledger.Height) string {
	t.Helper()
	paths, err := filepath.Glob(fmt.Sprintf("%s/*/%s/*/*/*/%03d-*", strings.TrimPrefix(address, "file://"), kind, high))
	if len(paths) != 1 {
		t.Fatalf("the %s of block %d are in %v: %v", kind, high, paths, err)
	}
	return paths[0]
}

func openArchived(t *testing.T, l *ledgertest.Log, address string) *Survivors {
	t.Helper()
	survivors, err := Open(t.Context(), l.Genesis, nil, address)
	check(t, err)
	t.Cleanup(func() { check(t, survivors.Close()) })
	return survivors
}

func TestARestoreKnowsHowMuchAHoleInTheArchiveCosts(t *testing.T) {
	for _, c := range []struct {
		kind       archive.Kind
		high, base ledger.Height
	}{{archive.Bodies, 4, 2}, {archive.Outlines, 4, 2}, {archive.Evidence, 4, 2}, {archive.Evidence, 10, 4}} {
		t.Run(fmt.Sprint(c.kind, " ", c.high), func(t *testing.T) {
			l, _ := sample()
			_, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, 10))
			check(t, os.Remove(object(t, address, c.kind, c.high)))
			survivors := openArchived(t, l, address)
			draft, err := survivors.Draft(t.Context(), false)
			check(t, err)
			if draft.Base().Height != c.base || survivors.Top != l.Head().Header {
				t.Errorf("the base is block %d, and the log is said to have ended at block %d", draft.Base().Height, survivors.Top.Height)
			}
		})
	}
}

func TestDeclaringArchivedBodiesLostKeepsTheRest(t *testing.T) {
	l, _ := sample()
	_, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, 10))
	check(t, os.Remove(object(t, address, archive.Bodies, 4)))
	draft, err := openArchived(t, l, address).Draft(t.Context(), true)
	check(t, err)
	if draft.Base().Height != 10 || draft.Lost != (blockstore.Range{Low: 3, High: 4}) {
		t.Errorf("the base is block %d, and %v are lost", draft.Base().Height, draft.Lost)
	}
}

func TestARestoreDoesNotTakeWhatItCannotVerifyForTheEnd(t *testing.T) {
	l, _ := sample()
	_, address := newArchive(t, l, l.Span(1, 4), l.Span(5, 10))
	path := object(t, address, archive.Evidence, 10)
	sound, err := os.ReadFile(path)
	check(t, errors.Join(err, os.WriteFile(path, make([]byte, len(sound)), 0o600), os.Remove(object(t, address, archive.Outlines, 10))))
	survivors := openArchived(t, l, address)
	if _, err := survivors.Draft(t.Context(), false); !errors.Is(err, ErrNoBase) || !strings.Contains(err.Error(), filepath.Base(path)) {
		t.Errorf("got %v", err)
	}
	// Any node can leave such an object, and must not prevent a restore that way.
	if draft, err := survivors.Draft(t.Context(), true); err != nil || draft.Base().Height != 4 {
		t.Errorf("declaring it lost: %v", err)
	}
}

func TestARestoreCarriesTheChartersBeforeAnAnchor(t *testing.T) {
	l, _ := sample()
	l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	l.Anchor()
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 11, Archive: marker}))
	snapshot := l.Checkpoint()
	l.Append("last")
	a, address := newArchive(t, l, l.Span(1, 10), l.Span(11, l.Head().Height))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	check(t, os.Remove(object(t, address, archive.Evidence, 10))) // so that nothing but the line itself leads to the first charter
	if plan := draftFrom(t, l, address).Plan; len(plan.Charters) != len(l.Charters) {
		t.Errorf("the plan has %d charters of %d, so the new era cannot serve its old entries", len(plan.Charters), len(l.Charters))
	}
}

// The abandoned branch is in the archive for good, below the recovery's base, where its names do not give it away.
func TestARestoreAfterARecoveredForkKeepsTheWholeLog(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("shared")
	abandoned := l.Fork()
	abandoned.Append("abandoned")
	for range 4 {
		l.Append("kept")
	}
	base := l.Head().Height
	for i := range l.Nodes {
		l.Nodes[i].Seat.Incarnation++
	}
	a, address := newArchive(t, l, l.Span(1, 2), abandoned.Span(3, 3), l.Span(3, base))
	charter := l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2))
	l.Open(charter)
	_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(base+1, l.Head().Height)})
	check(t, errors.Join(err, a.PutRecovery(t.Context(), marker, charter.Recovery)))
	survivors := openArchived(t, l, address)
	draft, err := survivors.Draft(t.Context(), false)
	check(t, err)
	wantWholeLog(t, l, &draft.Plan)
}

// The state after a lost outline cannot be worked out, and the log makes a checkpoint only now and then. The same follows when outlines expire.
func TestKnownBugEntriesAfterALostOutlineAreRestoredOnlyFromTheNextCheckpoint(t *testing.T) {
	l, snapshot := sample()
	a, address := newArchive(t, l, l.Span(1, 6), l.Span(7, 8), l.Span(9, 10))
	check(t, errors.Join(a.PutSnapshot(t.Context(), marker, 0, snapshot), os.Remove(object(t, address, archive.Outlines, 8))))
	draft, err := openArchived(t, l, address).Draft(t.Context(), true)
	check(t, err)
	if base := draft.Base().Height; base < 10 {
		err = fmt.Errorf("the archive has blocks 9 and 10 whole, and the restore ends at block %d", base)
	}
	knownbug.Expect(t, err, "the restore ends at block 6")
}
