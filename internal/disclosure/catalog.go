package disclosure

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// relistSeconds is how far a listing goes back before the last object that is known, for slow uploads and clocks.
	// The batches of an object that is missed all the same are merely stored twice.
	relistSeconds = 120
	// listedAtOnce and readAtOnce bound the objects of one listing, and those in memory.
	listedAtOnce = 256
	readAtOnce   = 8
)

var errObjectsGone = errors.New("the archive has lost records of access")

// A catalog says which batches this node has read back, and verified, in one kind of one store's objects.
// One goroutine changes it. Its file only spares a start from reading every object again.
type catalog struct {
	store   string
	kind    archive.Kind
	latest  map[ledger.Hash]ledger.Height // the last objects that were read, with their seconds. It is nil until the file is read
	changed bool                          // since it was saved

	scrub scrub

	mu   sync.Mutex
	have map[seriesID]held
}

// lacking returns those of some batches that are not in the catalog.
func (c *catalog) lacking(id seriesID, among held) held {
	c.mu.Lock()
	defer c.mu.Unlock()
	lacks := held{}
	for run, all := range among {
		for _, numbers := range all {
			for _, hole := range c.have[id][run].Holes(numbers) {
				lacks.add(run, hole)
			}
		}
	}
	return lacks
}

func (c *catalog) has(b *batch) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.have[b.series()][b.Run].Has(b.Number)
}

// covers reports whether the catalog has every batch that another has.
func (c *catalog) covers(other *catalog) bool {
	other.mu.Lock()
	defer other.mu.Unlock()
	for id, have := range other.have {
		if len(c.lacking(id, have)) > 0 {
			return false
		}
	}
	return true
}

func (c *catalog) empty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.have) == 0
}

func (c *catalog) add(id seriesID, run uint64, numbers ranges.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.have[id] == nil {
		c.have[id] = held{}
	}
	c.have[id].add(run, numbers)
}

func (c *catalog) reset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest, c.have = map[ledger.Hash]ledger.Height{}, map[seriesID]held{}
	c.scrub = scrub{}
}

// refresh reads the objects that are new to a catalog. It enters an object's batches once take has had them.
func (r *Recorder) refresh(ctx context.Context, from Archive, c *catalog, take func([]*batch) error) error {
	if c.latest == nil {
		c.load(r.config.Folder)
	}
	since := c.since()
	unlisted := maps.Clone(c.latest)
	maps.DeleteFunc(unlisted, func(_ ledger.Hash, second ledger.Height) bool { return second < since })
	isNew := func(n archive.Name) bool {
		delete(unlisted, n.Hash)
		return c.latest[n.Hash] == 0
	}
	err := r.eachObject(ctx, from, c.kind, since, isNew, func(n archive.Name, sound []hashed, _ bool) error {
		batches := make([]*batch, len(sound))
		for i := range sound {
			batches[i] = sound[i].batch
		}
		if err := take(batches); err != nil {
			return err
		}
		for _, b := range sound {
			c.add(b.series(), b.Run, ranges.Range{Low: b.Number, High: b.Number})
		}
		c.latest[n.Hash], c.changed = n.High, true
		since := c.since()
		maps.DeleteFunc(c.latest, func(_ ledger.Hash, second ledger.Height) bool { return second < since })
		return nil
	})
	if err == nil && len(unlisted) > 0 {
		c.reset()
		c.changed, err = true, errObjectsGone
	}
	return errors.Join(err, c.save(r.config.Folder))
}

// since returns the second from which the next listing goes.
func (c *catalog) since() ledger.Height {
	var last ledger.Height
	for _, second := range c.latest {
		last = max(last, second)
	}
	return relistFrom(last)
}

func relistFrom(last ledger.Height) ledger.Height {
	return max(min(last, archive.Second(time.Now())), relistSeconds) - relistSeconds
}

// eachObject passes the genuine batches of each wanted object to found, in order, and says whether the object was damaged.
func (r *Recorder) eachObject(ctx context.Context, from Archive, kind archive.Kind, since ledger.Height,
	wanted func(archive.Name) bool, found func(_ archive.Name, _ []hashed, damaged bool) error,
) error {
	return eachListing(ctx, from, kind, since, func(listed []archive.Name) error {
		return r.readObjects(ctx, from, kind, slices.DeleteFunc(listed, func(n archive.Name) bool { return !wanted(n) }), found)
	})
}

// eachListing passes on the names of the objects from a second on, in order, a page at a time.
func eachListing(ctx context.Context, from Archive, kind archive.Kind, since ledger.Height, page func([]archive.Name) error) error {
	for after := (archive.Name{Range: disk.Range{High: since}}); ; {
		listed, err := ask.Within(ctx, callTimeout, func(ctx context.Context) ([]archive.Name, error) {
			return from.ListRecords(ctx, kind, after, listedAtOnce)
		})
		if err != nil || len(listed) == 0 {
			return err
		}
		after = listed[len(listed)-1]
		if err := page(listed); err != nil || len(listed) < listedAtOnce {
			return err
		}
	}
}

// readObjects is eachObject for objects whose names are known.
func (r *Recorder) readObjects(ctx context.Context, from Archive, kind archive.Kind, all []archive.Name, found func(_ archive.Name, _ []hashed, damaged bool) error) error {
	for names := range slices.Chunk(all, readAtOnce) {
		var reads errgroup.Group
		batches, damaged := make([][]hashed, len(names)), make([]bool, len(names))
		for i, n := range names {
			reads.Go(func() (err error) {
				batches[i], err = r.readObject(ctx, from, kind, n)
				damaged[i] = archive.Unusable(err)
				if damaged[i] {
					return nil
				}
				return err
			})
		}
		err := reads.Wait()
		for i := 0; i < len(names) && err == nil; i++ {
			err = found(names[i], batches[i], damaged[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Recorder) readObject(ctx context.Context, from Archive, kind archive.Kind, n archive.Name) (sound []hashed, _ error) {
	encoded, err := ask.Within(ctx, archive.ReadTimeout, func(ctx context.Context) ([][]byte, error) {
		return from.GetRecords(ctx, kind, n)
	})
	if err != nil {
		return nil, err
	}
	var batches []*batch
	for _, data := range encoded {
		if b := new(batch); b.decode(data) == nil {
			batches = append(batches, b)
		}
	}
	for id, batches := range bySeries(batches) {
		sound = append(sound, r.genuine(id, batches)...)
	}
	slices.Reverse(sound)
	if kind == archive.OldRecords && len(sound) == len(encoded) {
		r.digestObject(n, sound)
	}
	return sound, nil
}

func bySeries(batches []*batch) map[seriesID][]*batch {
	groups := map[seriesID][]*batch{}
	for _, b := range batches {
		groups[b.series()] = append(groups[b.series()], b)
	}
	return groups
}

// A savedCatalog is a catalog's file.
type savedCatalog struct {
	latest []ledger.Tip
	runs   []savedRun
}

type savedRun struct {
	series  seriesID
	run     uint64
	numbers ranges.Ranges
}

func (s *savedCatalog) Code(c *ledger.Codec) {
	codeVersion(c)
	ledger.List(c, &s.latest)
	ledger.List(c, &s.runs)
}

func (s *savedRun) Code(c *ledger.Codec) {
	c.Fixed(s.series.node[:])
	c.Bool(&s.series.outOfScope)
	ledger.Uint64(c, &s.run)
	s.numbers.Code(c)
}

func (c *catalog) fileName() string {
	if c.store == state.MainStore {
		return filepath.Join(Folder, "archived."+string(c.kind))
	}
	return filepath.Join(Folder, "archived."+string(c.kind)+"."+c.store)
}

// load leaves the catalog empty if its file cannot be read.
func (c *catalog) load(folder disk.Folder) {
	c.reset()
	saved, err := disk.ReadItem[savedCatalog](folder, c.fileName())
	if err != nil || saved == nil {
		return
	}
	for _, object := range saved.latest {
		c.latest[object.Hash] = object.Height
	}
	for _, s := range saved.runs {
		for _, numbers := range s.numbers {
			c.add(s.series, s.run, numbers)
		}
	}
}

func (c *catalog) save(folder disk.Folder) error {
	if !c.changed {
		return nil
	}
	var saved savedCatalog
	for hash, second := range c.latest {
		saved.latest = append(saved.latest, ledger.Tip{Height: second, Hash: hash})
	}
	for id, runs := range c.have {
		for run, numbers := range runs {
			saved.runs = append(saved.runs, savedRun{id, run, numbers})
		}
	}
	err := disk.ReplaceItems(folder, c.fileName(), &saved)
	c.changed = err != nil
	return err
}
