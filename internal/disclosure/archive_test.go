package disclosure

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A testArchive numbers its objects in the field Bytes of their names.
type testArchive struct {
	mu      sync.Mutex
	names   map[archive.Kind][]archive.Name
	objects [][][]byte
	away    error
	gets    int
	listed  int // names of dropped records

	leaving, unstocked atomic.Bool
}

func (a *testArchive) call(step func()) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.away == nil {
		step()
	}
	return a.away
}

func (a *testArchive) change(edit func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	edit()
}

func (a *testArchive) PutRecords(_ context.Context, kind archive.Kind, batches [][]byte) error {
	return a.call(func() {
		a.objects = append(a.objects, batches)
		n := archive.Name{Range: disk.Range{High: archive.Second(time.Now())}, Bytes: uint64(len(a.objects))}
		n.Hash = sha256.Sum256(fmt.Append(nil, n.Bytes))
		a.names[kind] = append(a.names[kind], n)
	})
}

func (a *testArchive) ListRecords(_ context.Context, kind archive.Kind, after archive.Name, limit int) (names []archive.Name, _ error) {
	err := a.call(func() {
		names = slices.DeleteFunc(slices.Clone(a.names[kind]), func(n archive.Name) bool { return n.High < after.High || n.Bytes <= after.Bytes })
		if kind == archive.OldRecords {
			a.listed += len(names)
		}
	})
	return names[:min(limit, len(names))], err
}

func (a *testArchive) GetRecords(_ context.Context, _ archive.Kind, n archive.Name) (batches [][]byte, _ error) {
	err := a.call(func() { batches, a.gets = a.objects[n.Bytes-1], a.gets+1 })
	return batches, err
}

func inArchivingWorld(t *testing.T, test func(*world, *testArchive)) {
	inWorld(t, func(w *world) {
		w.archives = []*testArchive{newTestArchive()}
		w.restartKeepers()
		test(w, w.archives[0])
	})
}

func withTwoStores(t *testing.T, test func(w *world, first, second *testArchive)) {
	inWorld(t, func(w *world) {
		w.archives = []*testArchive{newTestArchive(), newTestArchive()}
		w.restartKeepers()
		test(w, w.archives[0], w.archives[1])
	})
}

func newTestArchive() *testArchive { return &testArchive{names: map[archive.Kind][]archive.Name{}} }

// listing returns a node's [Config.Archives].
func listing(archives []*testArchive, keeps func() bool) func() []ArchiveStore {
	if len(archives) == 0 {
		return nil
	}
	return func() (stores []ArchiveStore) {
		for i, a := range archives {
			name := []string{"main", "second"}[i]
			stores = append(stores, ArchiveStore{Name: name, Archive: a, Found: keeps(), Safe: keeps() && !a.leaving.Load(), Stocked: !a.unstocked.Load()})
		}
		return stores
	}
}

func (a *testArchive) setAway(err error) { a.change(func() { a.away = err }) }

// restartKeepers gives them the world's archives.
func (w *world) restartKeepers() {
	for _, name := range []string{"n1", "n2", "n3"} {
		w.node(name).stop()
		w.start(name, w.node(name).disk)
	}
}

func (w *world) loseEveryDisk() {
	for i := range 6 {
		w.kill(fmt.Sprint("n", i+1))
	}
	for i := range 6 {
		w.start(fmt.Sprint("n", i+1), vfs.NewMem())
	}
	w.rest()
}

// flood has n6 note more than a store's bound.
func (w *world) flood() {
	for range 8 {
		for i := range 2000 {
			w.node("n6").Note(lookup("bob", fmt.Sprintf("%0100d", i)))
		}
		w.rest()
	}
}

// wantUsers requires one lookup of ann by each user, and no other.
func (w *world) wantUsers(keeper string, want ...string) {
	w.Helper()
	var got []string
	for _, line := range w.report(keeper) {
		for range line.Count {
			got = append(got, line.User)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		w.Errorf("%s lists %q, want %q", keeper, got, want)
	}
}

func TestTheRecordsComeBackFromTheArchiveWhenEveryDiskIsLost(t *testing.T) {
	inArchivingWorld(t, func(w *world, a *testArchive) {
		w.must(w.node("n6").Record(w.Context(), lookup("ann", "dr-a")))
		w.node("n5").Note(lookup("ann", "dr-b"))
		forged, err := w.node("n6").store.latest(w.node("n6").outOfScope.id)
		w.must(err)
		forged.Number++
		w.must(a.PutRecords(w.Context(), archive.Records, [][]byte{ledger.Marshal(forged), []byte("junk")}))
		w.must(w.node("n6").Record(w.Context(), lookup("ann", "dr-c")))
		time.Sleep(archive.MaxLag)
		w.loseEveryDisk()
		w.wantUsers("n1", "dr-a", "dr-b", "dr-c")

		w.rest()
		var stored int
		a.change(func() { stored = len(a.objects) })
		w.rest()
		a.change(func() {
			if len(a.objects) > stored {
				t.Errorf("idle keepers stored %d objects", len(a.objects)-stored)
			}
		})
	})
}

func TestRoutineRecordsAreDroppedOnlyForTheArchiveAndAreStillListed(t *testing.T) {
	inArchivingWorld(t, func(w *world, a *testArchive) {
		a.change(func() { a.away = errors.New("no route") })
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.flood()
		w.want("n1", "n6 ehr dr-a")

		a.change(func() { a.away = nil })
		w.rest()
		if w.want("n1", "n6 ehr dr-a"); w.node("n1").store.overBound() {
			t.Error("the store is beyond its bound")
		}
		a.change(func() { a.away = errors.New("no route") })
		if !slices.ContainsFunc(w.report("n1"), func(line *api.Disclosure) bool { return line.Detail == unread }) {
			t.Error("nothing says that the archive was not read")
		}
		a.change(func() { a.away = nil })
		w.loseEveryDisk()
		w.wantUsers("n2", "dr-a")
	})
}

func TestWithNoArchiveAKeeperDropsNoRecord(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.flood()
		w.want("n1", "n6 ehr dr-a")
	})
}

func TestAnArchiveThatIsLostIsGivenTheRecordsAgain(t *testing.T) {
	inArchivingWorld(t, func(w *world, a *testArchive) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.rest()
		a.change(func() { clear(a.names) })
		w.node("n6").Note(lookup("ann", "dr-b"))
		w.rest()
		w.loseEveryDisk()
		w.wantUsers("n1", "dr-a", "dr-b")
	})
}

func TestRecordsThatRotOrGoAreStoredAgainThoughNobodyReads(t *testing.T) {
	for _, harm := range []func(*testArchive){
		func(a *testArchive) { clear(a.names) },
		func(a *testArchive) { clear(a.objects) },
	} {
		inArchivingWorld(t, func(w *world, a *testArchive) {
			w.must(w.node("n6").Record(w.Context(), lookup("ann", "dr-a")))
			w.rest()
			a.change(func() { harm(a) })
			w.rest()
			w.loseEveryDisk()
			w.wantUsers("n1", "dr-a")
		})
	}
}

func TestOldRecordsThatRotAreMadeAgainFromTheSmallObjects(t *testing.T) {
	inArchivingWorld(t, func(w *world, a *testArchive) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.flood()
		a.change(func() {
			for _, n := range a.names[archive.OldRecords] {
				a.objects[n.Bytes-1] = nil
			}
		})
		var pass time.Duration
		a.change(func() { pass = time.Duration(len(a.objects))*archiveEvery + archive.MaxLag })
		time.Sleep(3 * pass) // the one that is under way, one that finds the rot, and one of the small objects
		w.wantUsers("n1", "dr-a")
	})
}

func (w *world) saysUnread(keeper string) bool {
	return slices.ContainsFunc(w.report(keeper), func(line *api.Disclosure) bool { return line.Detail == unread })
}

func TestRecordsAreDroppedOnlyOnceEnoughSafeStoresHaveThem(t *testing.T) {
	for name, spoil := range map[string]func(*testArchive, bool){
		"away":    func(a *testArchive, spoilt bool) { a.setAway(map[bool]error{true: errors.New("no route")}[spoilt]) },
		"leaving": func(a *testArchive, spoilt bool) { a.leaving.Store(spoilt) },
	} {
		t.Run(name, func(t *testing.T) {
			withTwoStores(t, func(w *world, _, second *testArchive) {
				spoil(second, true)
				w.flood()
				if !w.node("n1").store.overBound() {
					t.Error("records were dropped with one copy")
				}
				spoil(second, false)
				w.rest()
				if w.node("n1").store.overBound() {
					t.Error("no records were dropped with two copies")
				}
			})
		})
	}
}

func TestEitherStoreAloneGivesEveryRecord(t *testing.T) {
	for lost := range 2 {
		withTwoStores(t, func(w *world, _, _ *testArchive) {
			w.node("n6").Note(lookup("ann", "dr-a"))
			w.flood()
			w.must(w.node("n6").Record(w.Context(), lookup("ann", "dr-b")))
			w.rest()
			w.archives[lost].setAway(errors.New("no route"))
			w.loseEveryDisk()
			w.wantUsers("n1", "dr-a", "dr-b")

			w.archives[1-lost].unstocked.Store(true)
			if !w.saysUnread("n1") {
				t.Error("a store that is still being filled passes for the whole archive")
			}
		})
	}
}

func TestAStoreThatLosesDroppedRecordsIsGivenThemFromTheOther(t *testing.T) {
	withTwoStores(t, func(w *world, first, second *testArchive) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.flood()
		first.change(func() { clear(first.names) })
		w.wantUsers("n1", "dr-a")

		var pass time.Duration
		second.change(func() { pass = time.Duration(len(second.objects))*archiveEvery + archive.MaxLag })
		time.Sleep(3 * pass)
		second.setAway(errors.New("no route"))
		w.loseEveryDisk()
		w.wantUsers("n1", "dr-a")
	})
}
