package disclosure

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A signer makes one node's batches by hand.
type signer struct {
	log  *ledgertest.Log
	key  ed25519.PrivateKey
	last batch
}

func newSigner(log *ledgertest.Log, name string) *signer {
	member := log.Enrol(ledger.RoleNode, name)
	return &signer{log, member.Private, batch{Node: member.Enrolment, Run: 1}}
}

func (s *signer) next(change func(*batch)) *batch {
	b := &batch{Node: s.last.Node, Run: s.last.Run, Number: s.last.Number + 1, Time: s.last.Time + 60_000}
	if s.last.Number > 0 {
		b.Previous = s.last.hash()
	}
	change(b)
	s.last = *b
	return b
}

func (s *signer) sign(b *batch) *batch {
	b.Signature = ledger.SignAccess(s.log.ID, b.hash(), s.key)
	return b
}

// idleKeeper does not run, so it digests only when it is told to.
func idleKeeper(log *ledgertest.Log, files vfs.FS, dir string, bytesOfFile int64) *Recorder {
	r := New(Config{
		Credentials: new(enrol.Credentials), Lineage: log.Lineage, Folder: disk.Folder{FS: files, Dir: dir, Log: log.ID},
		Room: func() headroom.Level { return 0 },
	})
	r.store.maxBytes = leastFiles * bytesOfFile
	return r
}

func digestAll(tb testing.TB, r *Recorder, some func() bool) {
	all, err := r.store.listing()
	if err != nil {
		tb.Fatal(err)
	}
	for _, in := range all {
		for _, f := range in.files {
			if some() {
				r.digestIfDue(in.id, f, true)
			}
		}
	}
}

func always() bool { return true }

// findings returns every event and gap of a search, in order.
func findings(tb testing.TB, r *Recorder, p *Patient) (found []string) {
	histories, _, err := r.search(tb.Context(), p.Key, p.matcher(), func(b *batch, e *Event) {
		found = append(found, fmt.Sprint(b.Node.Name, b.Run, b.Number, b.importedBy, e.Request, e.From, e.Next))
	})
	if err != nil {
		tb.Fatal(err)
	}
	for _, h := range histories {
		found = append(found, fmt.Sprint(h.node, h.unscoped, h.gaps(false), h.gaps(true), h.lacks(place{Run: 1, Number: 9})))
	}
	slices.Sort(found)
	return found
}

func patientAt(key string, hospital string, positions ...ledger.Position) *Patient {
	p := &Patient{Key: pack.HashKey(key), Membership: new(state.Membership)}
	for _, at := range positions {
		p.Entries = append(p.Entries, Entry{Position: at, Height: 1, Time: 1, Origin: hospital})
	}
	p.visits = []scope.Scope{{Hospital: hospital, First: positions[0], Began: 1, Last: 1}}
	return p
}

func randomBatch(random *rand.Rand, b *batch) {
	hospitals := []string{"north", "south", ""}
	for range random.IntN(4) {
		e := read("ehr", ledger.Position(random.IntN(2000)), 0)
		e.Kind, e.Next, e.Scoped = Kind(1+random.IntN(3)), e.From+ledger.Position(random.IntN(40)), random.IntN(2) == 0
		e.Hospital, e.Origin = hospitals[random.IntN(3)], hospitals[min(2, random.IntN(6))]
		if random.IntN(3) == 0 {
			e.Keys = []pack.KeyHash{pack.HashKey(fmt.Sprint(random.IntN(30)))}
		}
		b.Events = append(b.Events, e)
	}
	switch random.IntN(40) {
	case 0:
		b.Run, b.Number = b.Run+1, 1
	case 1:
		b.Previous = ledger.Hash{1}
	case 2:
		b.Lost = 1
	case 3:
		b.Number++
	case 4, 5, 6:
		b.Final = true
	}
}

// The keeper with digests has them for some files, and for the first part of others. Some are damaged, or belong to another file.
func TestDigestsChangeNoAnswer(t *testing.T) {
	log := ledgertest.New(1, 3, 3)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		files := vfs.NewMem()
		plain, indexed := idleKeeper(log, vfs.NewMem(), "data", 6<<10), idleKeeper(log, files, "data", 6<<10)
		node, leaver := newSigner(log, "n1"), newSigner(log, "n2")
		var batches []*batch
		for range 150 {
			left := leaver.sign(leaver.next(func(b *batch) { randomBatch(random, b) }))
			batches = append(batches, left, node.sign(node.next(func(b *batch) {
				if randomBatch(random, b); random.IntN(30) == 0 {
					b.Late = &late{Operator: "op", batch: *left}
				}
			})))
		}
		for range 10 {
			i, j := random.IntN(len(batches)), random.IntN(len(batches))
			batches[i], batches[j] = batches[j], batches[i]
		}
		for _, b := range batches {
			if random.IntN(30) == 0 {
				continue
			} else if plain.store.add([]*batch{b}) != nil || indexed.store.add([]*batch{b}) != nil {
				t.Fatal("a batch was not stored")
			} else if random.IntN(10) == 0 {
				digestAll(t, indexed, func() bool { return random.IntN(3) == 0 })
			}
		}
		id, folder := node.last.series(), indexed.store.folder
		for _, r := range []*Recorder{plain, indexed} {
			if seed%2 == 0 && r.store.dropOldest(r.store.series[id]) != nil {
				t.Fatal("no file was dropped")
			}
		}
		name := func(i int) string { return digestOfFile(indexed.store.series[id].files[i].name) }
		_ = files.Rename(folder.Path(name(0)), folder.Path(name(1)))
		_ = files.Rename(folder.Path(name(2)+filterSuffix), folder.Path(name(3)+filterSuffix))
		if made, _ := folder.List(digestFolder); len(made) < 10 {
			t.Fatalf("only %d digests were made", len(made))
		}
		for key := range 30 {
			p := patientAt(fmt.Sprint(key), "north", ledger.Position(random.IntN(2000)))
			if got, want := findings(t, idleKeeper(log, files, "data", 6<<10), p), findings(t, plain, p); !slices.Equal(got, want) {
				t.Fatalf("with seed %d, key %d gives\n%q, and not\n%q", seed, key, got, want)
			}
		}
	}
}

func TestASearchReadsOnlyTheFilesThatTellOfThePatientAndRotIsStillFound(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		for i := range 20 {
			w.node("n6").Note(filler(i))
			w.rest()
		}
		w.node("n1").stop()
		folder, id := w.node("n1").store.folder, w.node("n6").routine.id
		made, err := folder.List(digestFolder)
		w.must(err)
		for base := range made { // as an earlier release left the folder
			w.must(folder.Remove(filepath.Join(digestFolder, base)))
		}
		w.start("n1", w.node("n1").disk)
		w.want("n1", "n6 ehr dr-a")
		w.rest()

		counted := &countingFS{FS: folder.FS}
		keeper := New(w.node("n1").config)
		keeper.store.folder.FS = counted
		all, err := keeper.store.listing()
		w.must(err)
		counted.opened.Store(0)
		findings(w.T, keeper, patientAt("ann", "north", 10))
		if opened, files := int(counted.opened.Load()), len(keeper.store.series[id].files); files < 10 || opened > len(all)+1 {
			t.Errorf("it read %d files, of %d series, of which one has %d", opened, len(all), files)
		}

		w.node("n1").stop()
		w.start("n1", w.node("n1").disk)
		w.rest()
		w.must(folder.Replace(id.fileName("000000000003"), make([]byte, keeper.store.series[id].files[2].size)))
		w.want("n1", "n6 ehr dr-a")
		w.rest()
		w.want("n1", "n6 ehr dr-a", "n6 "+hole)
	})
}

func TestASearchFetchesOnlyTheArchivedObjectsThatTellOfThePatient(t *testing.T) {
	inArchivingWorld(t, func(w *world, a *testArchive) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		for i := range 60 {
			w.node("n6").Note(filler(i))
			w.rest()
		}
		w.want("n1", "n6 ehr dr-a")
		w.restartKeepers()
		w.rest()
		synctest.Wait() // for the round that begins at this moment
		var objects, gets int
		a.change(func() { objects, a.gets = len(a.names[archive.OldRecords]), 0 })
		w.want("n1", "n6 ehr dr-a")
		if a.change(func() { gets = a.gets }); objects < 10 || gets > 3 { // each keeper may have stored the one file
			t.Errorf("it fetched %d of %d objects", gets, objects)
		}

		var listed int
		synctest.Wait()
		a.change(func() { a.listed = 0 })
		w.want("n1", "n6 ehr dr-a")
		if a.change(func() { listed = a.listed }); listed > objects/2 {
			t.Errorf("the next search listed %d of %d objects", listed, objects)
		}

		w.node("n6").Note(lookup("ann", "dr-b"))
		w.flood()
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b")
	})
}

// filler is a large event that tells of no patient of the tests.
func filler(i int) Event {
	e := read("filler", 0, 0)
	for j := range maxEventKeys {
		e.Keys = append(e.Keys, pack.HashKey(fmt.Sprint(i, " ", j%100)))
	}
	return e
}

// Each of 1,000 scoped followers signs a batch a minute, and looks a patient up in every tenth. The patient has 20 entries and 20 lookups.
// A month has 18 files for each. The second case has that many, each a 64th of the size.
func BenchmarkSearch(b *testing.B) {
	for _, c := range []struct{ files, bytes int }{{2, fileBytes}, {18, fileBytes / 64}} {
		b.Run(fmt.Sprintf("%d000 files of %d KiB", c.files, c.bytes>>10), func(b *testing.B) {
			log := ledgertest.New(1, 3, 3)
			keeper := idleKeeper(log, vfs.OS{}, b.TempDir(), int64(c.bytes))
			var end ledger.Position
			for i := range 1000 {
				end = follow(b, keeper, newSigner(log, fmt.Sprint("f", i)), c.files, c.bytes, i < 20)
			}
			var positions []ledger.Position
			for i := range ledger.Position(20) {
				positions = append(positions, i*end/20)
			}
			p := patientAt("ann", "f0", positions...)
			want := findings(b, keeper, p)
			search := func(b *testing.B) {
				for b.Loop() {
					if !slices.Equal(findings(b, keeper, p), want) {
						b.Fatal("the answer has changed")
					}
				}
			}
			b.Run("no digests", search)
			digestAll(b, keeper, always)
			b.Run("digests", search)
		})
	}
}

// follow stores a follower's batches, and returns the position that it has reached. Only each file's last is signed, which vouches for the rest.
func follow(tb testing.TB, keeper *Recorder, s *signer, files, bytes int, asksForAnn bool) (at ledger.Position) {
	for range files {
		var batches []*batch
		for size := 0; size < bytes; at += 1000 {
			b := s.next(func(b *batch) {
				e := read("ehr", at, at+1000)
				e.Hospital, e.Scoped = b.Node.Name, true
				b.Events = []Event{{Request: Request{Kind: Receipt, Scoped: true}}, e}
				if asksForAnn && b.Number == 1 {
					b.Events = append(b.Events, lookup("ann", "dr-a"))
				} else if b.Number%10 == 0 {
					b.Events = append(b.Events, lookup(fmt.Sprint(b.Node.Name, at), "dr-b"))
				}
			})
			batches, size = append(batches, b), size+disk.HeadBytes+ledger.Size(b)+disk.ChecksumBytes
		}
		s.sign(batches[len(batches)-1])
		if err := keeper.store.add(batches); err != nil {
			tb.Fatal(err)
		}
	}
	return at
}
