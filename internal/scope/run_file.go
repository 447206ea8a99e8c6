package scope

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A run's file never changes. It is named after its first height and its last, and holds, in the encoding of [ledger.Codec]:
//
//	label | version (1) | pages | footer | checksum (4) | length of the footer and its checksum (4)
//
// A page is up to pageRows rows of one hospital, and a checksum (4). The rows are in order of hospital, key and position:
//
//	row:    key's hash (16) | first position (8) | first time (8) | last time (8)
//	footer: extent | for each hospital: its name, how many rows it has, and the first key of each of its pages
const (
	formatVersion = 1
	runsDir       = "patients"
	newSuffix     = ".new"

	pageRows     = 100
	pageBytes    = pageRows*rowBytes + disk.ChecksumBytes
	pagesOffset  = disk.LabelBytes + 1
	trailerBytes = 4
	readPages    = 64 // at once, by a reader of many
)

var errDamaged = errors.New("it is damaged or gone")

// A fileRun is a run on the disk.
type fileRun struct {
	folder disk.Folder
	footer
	byName  map[string]*section
	damaged atomic.Bool
}

type footer struct {
	covered  extent
	sections []*section
}

// A section is one hospital's pages.
type section struct {
	hospital  string
	count     uint64 // of rows
	firstKeys []pack.KeyHash

	offset int

	// The first bytes of its keys are kept in memory once a whole block has been judged for this hospital.
	loading  await.Mutex
	prefixes atomic.Pointer[prefixSet]
}

func (f *footer) Code(c *ledger.Codec) {
	f.covered.Code(c)
	ledger.Pointers(c, &f.sections)
}

func (s *section) Code(c *ledger.Codec) {
	c.String(&s.hospital)
	ledger.Uint64(c, &s.count)
	ledger.Each(c, &s.firstKeys, func(key *pack.KeyHash) { c.Fixed(key[:]) })
}

// A page is coded with no length.
type page []row

func (p page) Code(c *ledger.Codec) {
	for i := range p {
		p[i].Code(c)
	}
}

func runName(e extent) string {
	return filepath.Join(runsDir, fmt.Sprintf("%d-%d", e.Low, e.Tip.Height))
}

func newFileRun(folder disk.Folder, f footer) *fileRun {
	r := &fileRun{folder: folder, footer: f, byName: map[string]*section{}}
	offset := pagesOffset
	for _, s := range f.sections {
		r.byName[s.hospital] = s
		s.offset = offset
		offset += int(s.count)*rowBytes + len(s.firstKeys)*disk.ChecksumBytes //nolint:gosec // a file's size
	}
	return r
}

// openRun reads the footer of a file of the given size.
func openRun(folder disk.Folder, name string, size int) (*fileRun, error) {
	head, err := folder.Read(name, 0, 0, pagesOffset)
	if err != nil {
		return nil, err
	}
	trailer, err := folder.Read(name, 0, max(0, size-trailerBytes), trailerBytes)
	if err != nil {
		return nil, err
	} else if !slices.Equal(head, append(disk.Label(folder.Log), formatVersion)) || len(trailer) < trailerBytes {
		return nil, errDamaged
	}
	length := min(int(binary.BigEndian.Uint32(trailer)), size-trailerBytes)
	sealed, err := folder.Read(name, 0, size-trailerBytes-length, length)
	if err != nil {
		return nil, err
	}
	var f footer
	if !disk.Sealed(sealed, 0) || ledger.Unmarshal(sealed[:len(sealed)-disk.ChecksumBytes], &f) != nil || runName(f.covered) != name {
		return nil, errDamaged
	}
	return newFileRun(folder, f), nil
}

// A runWriter makes a run's file, from rows that come in order.
type runWriter struct {
	footer
	out     *bufio.Writer // keeps the first error
	page    page
	encoded []byte
}

// writeRun makes a durable file of the rows that fill adds.
func writeRun(ctx context.Context, folder disk.Folder, covered extent, fill func(*runWriter) error) (*fileRun, error) {
	name := runName(covered)
	file, err := folder.FS.Open(folder.Path(name+newSuffix), vfs.Write)
	if err != nil {
		return nil, err
	}
	defer folder.Remove(name + newSuffix) //nolint:errcheck // the next start removes it too
	defer file.Close()
	w := &runWriter{footer: footer{covered: covered}, out: bufio.NewWriterSize(io.NewOffsetWriter(file, 0), readPages*pageBytes)}
	_, _ = w.out.Write(append(disk.Label(folder.Log), formatVersion))
	if err := fill(w); err != nil {
		return nil, err
	}
	w.endPage()
	sealed := disk.Seal(ledger.Marshal(&w.footer), 0, 0)
	_, _ = w.out.Write(binary.BigEndian.AppendUint32(sealed, uint32(len(sealed)))) //nolint:gosec // a 250th of the file
	if err := errors.Join(ctx.Err(), w.out.Flush(), file.Sync()); err != nil {
		return nil, err
	} else if err := folder.FS.Rename(folder.Path(name+newSuffix), folder.Path(name)); err != nil {
		return nil, err
	}
	return newFileRun(folder, w.footer), folder.FS.SyncDir(folder.Path(runsDir))
}

func (w *runWriter) add(hospital string, r row) {
	if n := len(w.sections); n == 0 || w.sections[n-1].hospital != hospital {
		w.endPage()
		w.sections = append(w.sections, &section{hospital: hospital})
	} else if len(w.page) == pageRows {
		w.endPage()
	}
	s := w.sections[len(w.sections)-1]
	if len(w.page) == 0 {
		s.firstKeys = append(s.firstKeys, r.key)
	}
	s.count++
	w.page = append(w.page, r)
}

func (w *runWriter) endPage() {
	if len(w.page) > 0 {
		w.encoded = disk.Seal(ledger.Append(w.encoded[:0], w.page), 0, 0)
		_, _ = w.out.Write(w.encoded)
		w.page = w.page[:0]
	}
}

func (r *fileRun) extent() extent { return r.covered }

func (r *fileRun) size() (rows uint64) {
	for _, s := range r.sections {
		rows += s.count
	}
	return rows
}

func (r *fileRun) hospitals() (names []string) {
	for _, s := range r.sections {
		names = append(names, s.hospital)
	}
	return names
}

// read returns the rows of a section's pages, from one up to another.
func (r *fileRun) read(s *section, from, until int) ([]row, error) {
	count := min(until*pageRows, int(s.count)) - from*pageRows //nolint:gosec // a file's size
	if count <= 0 {
		return nil, nil
	}
	name := runName(r.covered)
	data, err := r.folder.Read(name, 0, s.offset+from*pageBytes, count*rowBytes+(until-from)*disk.ChecksumBytes)
	if err = disk.UnlessUnreadable(err); err != nil {
		return nil, err
	}
	rows := make([]row, count)
	for p := range slices.Chunk(page(rows), pageRows) {
		length := len(p)*rowBytes + disk.ChecksumBytes
		if len(data) < length || !disk.Sealed(data[:length], 0) || ledger.Unmarshal(data[:length-disk.ChecksumBytes], p) != nil {
			r.damaged.Store(true)
			return nil, fmt.Errorf("%s: %w", r.folder.Path(name), errDamaged)
		}
		data = data[length:]
	}
	return rows, nil
}

// pageOf returns the first page that may have a key, or any later key.
func (s *section) pageOf(key pack.KeyHash) int {
	next, _ := slices.BinarySearchFunc(s.firstKeys, key, compareKeys)
	return max(next-1, 0)
}

func (r *fileRun) visits(hospital string, key pack.KeyHash) (visits []visit, _ error) {
	s := r.byName[hospital]
	if s == nil {
		return nil, nil
	}
	if prefixes := s.prefixes.Load(); prefixes != nil && !prefixes.mayHave(&key) {
		return nil, nil
	}
	from := s.pageOf(key)
	until := from
	for until < len(s.firstKeys) && compareKeys(s.firstKeys[until], key) <= 0 {
		until++
	}
	rows, err := r.read(s, from, until)
	for i := range rows {
		if rows[i].key == key {
			visits = append(visits, rows[i].visit)
		}
	}
	return visits, err
}

func (r *fileRun) sift(hospital string, keys []entryKey, maybe []bool) error {
	s := r.byName[hospital]
	if s == nil {
		return nil
	} else if s.prefixes.Load() == nil {
		if err := r.loadPrefixes(s); err != nil {
			return err
		}
	}
	prefixes := s.prefixes.Load()
	for i := range keys {
		maybe[i] = maybe[i] || prefixes.mayHave(&keys[i].hash)
	}
	return nil
}

func (r *fileRun) loadPrefixes(s *section) error {
	s.loading.Lock()
	defer s.loading.Unlock()
	if s.prefixes.Load() != nil {
		return nil
	}
	prefixes := newPrefixSet(s.count)
	for from := 0; from < len(s.firstKeys); from += readPages {
		rows, err := r.read(s, from, from+readPages)
		if err != nil {
			return err
		}
		for i := range rows {
			prefixes.add(&rows[i].key)
		}
	}
	s.prefixes.Store(prefixes)
	return nil
}

func (r *fileRun) rows(hospital string, from pack.KeyHash) rowReader {
	s := r.byName[hospital]
	if s == nil {
		s = new(section)
	}
	next := s.pageOf(from)
	return func() ([]row, error) {
		rows, err := r.read(s, next, next+readPages)
		next += readPages
		for len(rows) > 0 && compareKeys(rows[0].key, from) < 0 {
			rows = rows[1:]
		}
		return rows, err
	}
}
