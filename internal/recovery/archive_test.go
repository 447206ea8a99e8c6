package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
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
	survivors, err := Open(t.Context(), l.Genesis, nil, []string{address})
	check(t, err)
	t.Cleanup(func() { check(t, survivors.Close()) })
	return survivors
}

func TestARestoreKnowsHowMuchAHoleInTheArchiveCosts(t *testing.T) {
	for _, c := range []struct {
		kind       archive.Kind
		high, base ledger.Height
	}{{archive.Bodies, 4, 2}, {archive.Outlines, 4, 10}, {archive.Evidence, 4, 10}, {archive.Evidence, 10, 10}} {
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
	if draft.Base().Height != 10 || !slices.Equal(draft.Lost, blockstore.Ranges{{Low: 3, High: 4}}) {
		t.Errorf("the base is block %d, and %v are lost", draft.Base().Height, draft.Lost)
	}
}

func TestARestoreDoesNotTakeWhatItCannotVerifyForTheEnd(t *testing.T) {
	l, _ := sample()
	_, address := newArchive(t, l, l.Span(1, 4), l.Span(5, 10))
	path := object(t, address, archive.Evidence, 10)
	sound, err := os.ReadFile(path)
	check(t, errors.Join(err, os.WriteFile(path, make([]byte, len(sound)), 0o600), os.Remove(object(t, address, archive.Outlines, 10))))
	check(t, os.Remove(object(t, address, archive.Bodies, 10)))
	survivors := openArchived(t, l, address)
	if _, err := survivors.Draft(t.Context(), false); !errors.Is(err, ErrNoBase) || !strings.Contains(err.Error(), filepath.Base(path)) {
		t.Errorf("got %v", err)
	}
	// Any node can leave such an object, and must not prevent a restore that way.
	if draft, err := survivors.Draft(t.Context(), true); err != nil || draft.Base().Height != 4 || draft.Damage.Doubt == nil {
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
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines} { // so that nothing but the line itself leads to the first charter
		check(t, os.Remove(object(t, address, kind, 10)))
	}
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

// newHoledArchive returns an archive of sample's log, from which blocks 7 and 8 have lost some objects. If keep is set, acceptors have first copied their outlines.
func newHoledArchive(t *testing.T, keep bool, lost ...archive.Kind) (*ledgertest.Log, string) {
	l, snapshot := sample()
	a, address := newArchive(t, l, l.Span(1, 6), l.Span(7, 8), l.Span(9, 10))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	if keep {
		_, err := archive.NewReader(a, l.Lineage.Branch()).KeepOutlines(t.Context(), marker, 7)
		check(t, err)
	}
	for _, kind := range lost {
		check(t, os.Remove(object(t, address, kind, 8)))
	}
	return l, address
}

func TestARestoreGoesPastALostOutline(t *testing.T) {
	l, address := newHoledArchive(t, false, archive.Outlines)
	wantWholeLog(t, l, &draftFrom(t, l, address).Plan)
}

func TestARestoreTakesASegmentThatHasOnlyItsBodies(t *testing.T) {
	l, address := newHoledArchive(t, false, archive.Evidence, archive.Outlines)
	wantWholeLog(t, l, &draftFrom(t, l, address).Plan)
	check(t, errors.Join(os.Remove(object(t, address, archive.Evidence, 10)), os.Remove(object(t, address, archive.Outlines, 10))))
	wantWholeLog(t, l, &draftFrom(t, l, address).Plan)
}

func TestARestoreGoesPastBlocksThatHaveExpired(t *testing.T) {
	l, address := newHoledArchive(t, true, archive.Outlines, archive.Bodies)
	draft, err := openArchived(t, l, address).Draft(t.Context(), true)
	if check(t, err); draft.Base().Height != 10 || !slices.Equal(draft.Lost, blockstore.Ranges{{Low: 7, High: 8}}) {
		t.Errorf("the base is block %d, and %v are lost", draft.Base().Height, draft.Lost)
	}
}

// wantSaved requires that a saved folder gives just the entries of a branch's blocks, each verified from genesis alone.
func wantSaved(t *testing.T, dir string, l *ledgertest.Log, low, high ledger.Height) {
	t.Helper()
	o := NewRemains(l.Genesis)
	check(t, o.AddFolder(dir))
	wantFound(t, o, l, low, high)
}

func wantFound(t *testing.T, o *Orphans, l *ledgertest.Log, low, high ledger.Height) {
	t.Helper()
	var got, want []ledger.Position
	for at := range o.found {
		got = append(got, at.position)
	}
	for position := l.Block(low).First; position < l.Block(high).End(); position++ {
		want = append(want, position)
		if entry := l.Receipt(position).Entry; o.found[placed{ledger.LeafHash(ledger.Marshal(&entry)), position}] == nil {
			t.Errorf("the entry at position %d is not saved", position)
		}
	}
	if len(got) != len(want) || len(o.Gaps()) > 0 {
		t.Errorf("it has positions %v, and not %v; its gaps are %q", got, want, o.Gaps())
	}
}

func TestWhatARestoreGivesUpIsSavedWithItsProofs(t *testing.T) {
	l, address := newHoledArchive(t, false, archive.Outlines, archive.Bodies)
	dir := t.TempDir()
	entries, err := openArchived(t, l, address).SaveGivenUp(t.Context(), 6, dir, false)
	if check(t, err); entries != 2 {
		t.Errorf("it has saved %d entries", entries)
	}
	wantSaved(t, dir+"/after-the-base", l, 9, 10)
}

func TestTheArchivesBranchIsSavedIfTheFoldersIsKept(t *testing.T) {
	l, snapshot := sample()
	other := l.Fork()
	l.Append("kept")
	other.Append("given up")
	other.Append("given up too")
	_, address := newArchive(t, other, other.Span(1, 8), other.Span(9, 12))
	survivors, err := Open(t.Context(), l.Genesis, []string{survivor{top: 11}.write(t, l, snapshot)}, []string{address})
	check(t, err)
	defer survivors.Close()
	dir := t.TempDir()
	_, err = survivors.SaveGivenUp(t.Context(), 11, dir, false)
	check(t, err)
	wantSaved(t, dir+"/other-branch", other, 11, 12)
}

// trimmed returns a log that has left blocks 1 to 10 to its archive, and a checkpoint after that.
func trimmed() (*ledgertest.Log, *state.Snapshot) {
	l, _ := sample()
	l.Append("more")
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 11, Archive: marker}))
	snapshot := l.Checkpoint()
	l.Append("last")
	return l, snapshot
}

// Without the snapshot the restore would stop at the old hole, and give up all that follows it.
func TestARestoreGivesUpNothingBecauseASnapshotCannotBeRead(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusTeapot} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			l, snapshot := trimmed()
			backend := s3mem.New()
			check(t, backend.CreateBucket("orders"))
			s3 := gofakes3.New(backend).Server()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/snapshots/") {
					w.WriteHeader(status)
				} else {
					s3.ServeHTTP(w, r)
				}
			}))
			t.Cleanup(server.Close)
			t.Setenv("AWS_ACCESS_KEY_ID", "test")
			t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
			address := "s3://orders/log?region=test&endpoint=" + server.URL
			a, err := archive.Open(address, l.ID)
			check(t, err)
			check(t, errors.Join(a.Mark(t.Context(), marker), a.PutSnapshot(t.Context(), marker, 0, snapshot)))
			for _, span := range []*ledger.Span{l.Span(1, 2), l.Span(5, l.Head().Height)} {
				_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
				check(t, err)
			}
			if draft, err := openArchived(t, l, address).Draft(t.Context(), false); err == nil {
				t.Errorf("the restore ends at block %d of %d", draft.Base().Height, l.Head().Height)
			} else if !strings.Contains(err.Error(), "snapshots") {
				t.Errorf("the error does not say what could not be read: %v", err)
			}
			// Any node can leave a withheld object, and must not prevent a restore that way.
			if _, err := openArchived(t, l, address).Draft(t.Context(), true); (err == nil) != (status == http.StatusForbidden) {
				t.Errorf("declaring it lost: %v", err)
			}
			_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(3, 4)})
			if check(t, err); status == http.StatusForbidden {
				wantWholeLog(t, l, &draftFrom(t, l, address).Plan)
			}
		})
	}
}

// Any node can leave a withheld object, and must not prevent a restore that way.
func TestAWithheldObjectOfAnUnknownEraCanBeDeclaredLost(t *testing.T) {
	for _, kind := range []string{"eras", "charters"} {
		t.Run(kind, func(t *testing.T) {
			l, _ := sample()
			stray := fmt.Sprintf("%s/000000/000/000/005-5-7-1-%064x", kind, 0)
			backend := s3mem.New()
			check(t, backend.CreateBucket("orders"))
			_, err := backend.PutObject("orders", fmt.Sprintf("log/%x/%s", l.ID[:], stray), map[string]string{}, strings.NewReader("x"), 1, nil)
			check(t, err)
			s3 := gofakes3.New(backend).Server()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, stray) {
					w.WriteHeader(http.StatusForbidden)
				} else {
					s3.ServeHTTP(w, r)
				}
			}))
			t.Cleanup(server.Close)
			t.Setenv("AWS_ACCESS_KEY_ID", "test")
			t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
			address := "s3://orders/log?region=test&endpoint=" + server.URL
			a, err := archive.Open(address, l.ID)
			check(t, errors.Join(err, a.Mark(t.Context(), marker)))
			_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(1, l.Head().Height)})
			check(t, err)

			survivors := openArchived(t, l, address)
			if _, err := survivors.Draft(t.Context(), false); err == nil || !strings.Contains(err.Error(), stray) {
				t.Errorf("the object may be a true recovery, and the restore says: %v", err)
			}
			draft, err := survivors.Draft(t.Context(), true)
			check(t, err)
			if wantWholeLog(t, l, &draft.Plan); !strings.Contains(fmt.Sprint(draft.Damage.Doubt), stray) {
				t.Errorf("the operator is told: %v", draft.Damage.Doubt)
			}
		})
	}
}

// standIns gives, for each kind of object that a reader can do without, another that it then takes. The bodies stand in for both.
var standIns = map[archive.Kind]archive.Kind{archive.Evidence: archive.Outlines, archive.Outlines: archive.Evidence}

func TestARestoreNamesTheOldBlocksThatNoSurvivorHas(t *testing.T) {
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
		l, snapshot := trimmed()
		a, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, l.Head().Height))
		check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
		wantMissing := func(want blockstore.Ranges, dirs ...string) {
			t.Helper()
			draft := draftFrom(t, l, address, dirs...)
			if wantWholeLog(t, l, &draft.Plan); !slices.Equal(draft.Damage.Missing, want) {
				t.Errorf("%s: it says that %v are missing, and not %v", kind, draft.Damage.Missing, want)
			}
		}
		wantMissing(nil)
		check(t, os.Remove(object(t, address, kind, 4)))
		if other, ok := standIns[kind]; ok {
			wantMissing(nil)
			check(t, os.Remove(object(t, address, other, 4)))
			wantMissing(nil)
			check(t, os.Remove(object(t, address, archive.Bodies, 4)))
		}
		wantMissing(blockstore.Ranges{{Low: 3, High: 4}})
		dir := survivor{top: 3}.write(t, l, snapshot)
		f, err := openFolder(dir, l.ID)
		check(t, err)
		f.packs.MarkWhole(l.Block(3).Block) // as its node would have
		check(t, f.Close())
		wantMissing(blockstore.Ranges{{Low: 4, High: 4}}, dir)
	}
}

func TestARestoreNoticesRotInOldBlocks(t *testing.T) {
	for _, kind := range []archive.Kind{archive.Outlines, archive.Bodies} {
		l, snapshot := trimmed()
		a, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, l.Head().Height))
		path := object(t, address, kind, 4)
		sound, err := os.ReadFile(path)
		check(t, errors.Join(err, os.WriteFile(path, make([]byte, len(sound)), 0o600), a.PutSnapshot(t.Context(), marker, 0, snapshot)))
		wantMissing := func(want blockstore.Ranges) {
			t.Helper()
			draft := draftFrom(t, l, address)
			if wantWholeLog(t, l, &draft.Plan); !slices.Equal(draft.Damage.Missing, want) || draft.Damage.Unread.High != 0 {
				t.Errorf("%s: the damage is %+v, and %v have rotted", kind, draft.Damage, want)
			}
		}
		if other, ok := standIns[kind]; ok {
			wantMissing(nil)
			check(t, os.Remove(object(t, address, other, 4)))
			wantMissing(nil)
			path = object(t, address, archive.Bodies, 4)
			sound, err = os.ReadFile(path)
			check(t, errors.Join(err, os.WriteFile(path, make([]byte, len(sound)), 0o600)))
		}
		wantMissing(blockstore.Ranges{{Low: 3, High: 4}})
		_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(4, 6)})
		check(t, err)
		wantMissing(blockstore.Ranges{{Low: 3, High: 3}})
	}
}

func TestOldBlocksThatThereWasNoTimeToReadPassForNeitherSoundNorLost(t *testing.T) {
	l, _ := trimmed()
	_, address := newArchive(t, l, l.Span(1, l.Head().Height))
	survivors := openArchived(t, l, address)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var d Damage
	old := blockstore.Range{Low: 1, High: 10}
	if survivors.archive.findRot(ended, old, &d); d.Unread != old || len(d.Missing) > 0 {
		t.Errorf("the damage is %+v", d)
	}
}
