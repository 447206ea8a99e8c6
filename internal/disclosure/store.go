package disclosure

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	// Folder is where the records lie, within a node's data folder.
	Folder = "access"

	// A series moves on to a new file at fileBytes, or sooner if the store would have fewer than leastFiles.
	fileBytes  = 1 << 20
	leastFiles = 16
	// rangeCostBytes is charged for each range of batches in a file. It stands for a disk block, and bounds the index in memory.
	rangeCostBytes = 4096
)

var errNoRoom = errors.New("its records of lookups out of scope have reached max_bytes under [access], and none is ever dropped: raise that setting, there and at every acceptor")

// salt begins each record in a file. It need not be secret: whatever passes for a batch must also be signed.
var salt = disk.Salt([]byte("\x00access\x00"))

// A store holds batches, in whatever order they came. drop.go says which routine ones may go, beyond its bound.
// Lookups out of scope are never dropped. They take up to half of the routine records' room, and each node's are bounded apart.
type store struct {
	folder   disk.Folder
	maxBytes int64
	readOnly bool // it is another node's

	over     atomic.Bool  // it is beyond its bound
	outgrown await.Signal // is raised when it is found to be
	changed  await.Signal // is raised when a digest may be due

	mu        await.Mutex
	loaded    bool
	series    map[seriesID]*series
	unindexed int // about how many files are full, and not in the index
}

type series struct {
	id      seriesID
	files   []*file // oldest first
	have    held    // of all the files
	cost    int64
	last    uint64 // the highest serial that a file has had
	dropped place  // the latest batch that was dropped. None up to it is wanted again
}

// held says which batches of each run are somewhere.
type held map[uint64]ranges.Ranges

func (h held) add(run uint64, numbers ranges.Range) { h[run] = h[run].With(numbers) }

func (h held) clone() held {
	clone := held{}
	for run, numbers := range h {
		clone[run] = slices.Clone(numbers)
	}
	return clone
}

type file struct {
	name    string
	size    int
	have    held
	cost    int64
	last    place
	batches int
	rotten  bool                    // a search has found fewer
	sent    map[ledger.Key]progress // by keeper
}

// A progress says that a keeper, in one of its runs, has been given all that it wanted of a file's first bytes.
type progress struct {
	run  uint64
	size int
}

// A place is that of a batch in its series.
type place struct {
	Run    uint64
	Number number
	Time   uint64
}

func (p place) compare(o place) int {
	return cmp.Or(cmp.Compare(p.Run, o.Run), cmp.Compare(p.Number, o.Number))
}

func later(a, b place) place { return slices.MaxFunc([]place{a, b}, place.compare) }

func (p *place) Code(c *ledger.Codec) {
	codeVersion(c)
	ledger.Uint64(c, &p.Run)
	ledger.Uint64(c, &p.Number)
	ledger.Uint64(c, &p.Time)
}

func (id seriesID) fileName(suffix string) string {
	class := "routine"
	if id.outOfScope {
		class = "lookups"
	}
	return filepath.Join(Folder, fmt.Sprintf("%x-%s-%s", id.node[:], class, suffix))
}

func parseFileName(base string) (id seriesID, suffix string, ok bool) {
	parts := strings.Split(base, "-")
	if len(parts) != 3 || id.node.UnmarshalText([]byte(parts[0])) != nil {
		return id, "", false
	}
	id.outOfScope = parts[1] == "lookups"
	return id, parts[2], id.fileName(parts[2]) == filepath.Join(Folder, base)
}

// locked runs a step with the store loaded and locked.
func (s *store) locked(step func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.loaded {
		if err := s.load(); err != nil {
			return err
		}
		s.loaded = true
		s.noteCost()
	}
	return step()
}

// load reads every file that is not in the index. So a batch that has rotted counts as lacking, and is wanted again.
func (s *store) load() error {
	sizes, err := s.folder.List(Folder)
	if err == nil && len(sizes) == 0 {
		err = s.folder.FS.MkdirAll(s.folder.Path(Folder))
	}
	if err != nil {
		return err
	}
	s.series = map[seriesID]*series{}
	index := s.readIndex()
	for _, base := range slices.Sorted(maps.Keys(sizes)) {
		id, suffix, ok := parseFileName(base)
		if !ok {
			continue
		} else if x := index[id.fileName(suffix)]; x != nil && x.size == uint64(sizes[base]) { //nolint:gosec // a size
			s.seriesOf(id).addIndexed(x)
			s.series[id].last, _ = strconv.ParseUint(suffix, 10, 64)
			delete(index, x.name)
		} else if err := s.loadFile(s.seriesOf(id), suffix, int(sizes[base])); err != nil {
			return err
		} else if len(s.series[id].files) > 1 {
			s.unindexed++
		}
	}
	if stale := len(index) > 0; !s.readOnly && (stale || s.unindexed >= maxUnindexed) && s.saveIndex() != nil {
		return s.folder.Remove(indexFile) // the name of a file that was dropped may be used again
	}
	return nil
}

func (s *store) loadFile(in *series, suffix string, size int) error {
	name := in.id.fileName(suffix)
	if suffix == "dropped" {
		dropped, err := disk.ReadItem[place](s.folder, name)
		in.dropped = *cmp.Or(dropped, new(place))
		return disk.UnlessUnreadable(err)
	}
	serial, _ := strconv.ParseUint(suffix, 10, 64) // any other file is left alone
	if serial == 0 {
		return nil
	}
	batches, err := s.read(name, 0, size)
	in.last = serial
	in.note(in.addFile(name), size, batches)
	return err
}

// read returns the sound batches in a part of a file. It needs no lock. A file that has been dropped has none.
func (s *store) read(name string, from, until int) ([]*batch, error) {
	data, err := s.folder.Read(name, 0, from, until-from)
	return parseBatches(data), disk.UnlessUnreadable(err)
}

func parseBatches(data []byte) (batches []*batch) {
	for _, record := range disk.Records(data, salt) {
		if b := new(batch); ledger.Unmarshal(record.Body, b) == nil {
			batches = append(batches, b)
		}
	}
	return batches
}

func (s *store) seriesOf(id seriesID) *series {
	if s.series[id] == nil {
		s.series[id] = &series{id: id, have: held{}}
	}
	return s.series[id]
}

func (in *series) addFile(name string) *file {
	f := &file{name: name, have: held{}, sent: map[ledger.Key]progress{}}
	in.files = append(in.files, f)
	return f
}

// note indexes batches that have brought a file to the given size.
func (in *series) note(f *file, size int, batches []*batch) {
	f.batches += len(batches)
	for _, b := range batches {
		only := ranges.Range{Low: b.Number, High: b.Number}
		f.have.add(b.Run, only)
		in.have.add(b.Run, only)
		f.last = later(f.last, place{b.Run, b.Number, b.Time})
	}
	in.cost -= f.cost
	f.size, f.cost = size, int64(size)
	for _, numbers := range f.have {
		f.cost += int64(rangeCostBytes * len(numbers))
	}
	in.cost += f.cost
}

// add syncs those batches of one series that the store lacks.
func (s *store) add(batches []*batch) error {
	return s.locked(func() error {
		defer s.noteCost()
		in := s.seriesOf(batches[0].series())
		batches = slices.DeleteFunc(slices.Clone(batches), func(b *batch) bool { return in.have[b.Run].Has(b.Number) })
		for len(batches) > 0 {
			written, err := s.write(in, batches)
			if err != nil {
				return err
			}
			batches = batches[written:]
		}
		return nil
	})
}

// write appends the first few batches to the series' last file, or to a new one, and says how many.
func (s *store) write(in *series, batches []*batch) (count int, _ error) {
	full := int(min(fileBytes, s.maxBytes/leastFiles))
	if len(in.files) == 0 || in.files[len(in.files)-1].size >= full {
		in.last++
		in.addFile(in.id.fileName(fmt.Sprintf("%012d", in.last)))
		s.unindexed += min(1, len(in.files)-1)
		if s.unindexed >= maxUnindexed {
			_ = s.saveIndex() // or else a start reads more
		}
	}
	f := in.files[len(in.files)-1]
	var records []byte
	for ; count < len(batches) && f.size+len(records) < full; count++ {
		records = disk.AppendRecord(records, disk.Head{Salt: salt}, batches[count])
	}
	at := max(f.size, disk.LabelBytes) // over whatever a failed write has left
	err := s.folder.Update(f.name, func(file vfs.File, _ int64) error {
		_, err := file.WriteAt(records, int64(at))
		return err
	})
	if err == nil {
		in.note(f, at+len(records), batches[:count])
	}
	return count, err
}

// largestOverBound returns the largest routine series, or nil if the store is within its bound.
func (s *store) largestOverBound() *series {
	var routine, outOfScope int64
	largest := new(series)
	for id, in := range s.series {
		if id.outOfScope {
			outOfScope += in.cost
			continue
		}
		routine += in.cost
		if in.cost > largest.cost {
			largest = in
		}
	}
	if routine+min(outOfScope, s.maxBytes/2) <= s.maxBytes {
		return nil
	}
	return largest
}

func (s *store) dropOldest(in *series) error {
	oldest := in.files[0]
	dropped := later(in.dropped, oldest.last)
	if err := disk.ReplaceItems(s.folder, in.id.fileName("dropped"), &dropped); err != nil {
		return err
	}
	if err := s.folder.Remove(oldest.name); err != nil {
		return err
	}
	in.dropped = dropped
	in.files = slices.Delete(in.files, 0, 1)
	in.cost -= oldest.cost
	for run, numbers := range oldest.have {
		for _, r := range numbers {
			in.have[run] = in.have[run].Without(r)
		}
		if len(in.have[run]) == 0 {
			delete(in.have, run)
		}
	}
	s.noteCost()
	return nil
}

// hasRoom returns errNoRoom if a node's lookups out of scope have reached the bound.
func (s *store) hasRoom(node ledger.Key) error {
	return s.locked(func() error {
		if in := s.series[seriesID{node, true}]; in != nil && in.cost >= s.maxBytes {
			return errNoRoom
		}
		return nil
	})
}

// latest returns a series' latest batch, or nil.
func (s *store) latest(id seriesID) (latest *batch, _ error) {
	err := s.locked(func() error {
		files := s.seriesOf(id).files
		if len(files) == 0 {
			return nil
		}
		f := slices.MaxFunc(files, func(a, b *file) int { return a.last.compare(b.last) })
		batches, err := s.read(f.name, 0, f.size)
		for _, b := range batches {
			if b.Run == f.last.Run && b.Number == f.last.Number {
				latest = b
			}
		}
		return err
	})
	return latest, err
}

// hasOthersThan reports whether the store has batches of any other node. One that cannot be loaded has none.
func (s *store) hasOthersThan(node ledger.Key) (has bool) {
	_ = s.locked(func() error {
		for id := range s.series {
			has = has || id.node != node
		}
		return nil
	})
	return has
}
