package feed

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// The table is saved as of each midnight of the log's time. A save is a merge of the last one with the visits since, so it never reads or stalls the pass.
// It is two files. "rows-DAY" has pages, each of one hospital, in order of hospital and key. A row is a key's hash (16) and a day (2).
// "table-DAY" is written last, and has the manifest, whose SHA-256 is the Table of a root.
const (
	savedRowBytes = len(pack.KeyHash{}) + 2
	pageRows      = 1 << 15

	// saveMillis is how long after midnight the roots begin to name its table. A node has that long to save it.
	saveMillis = 60 * 60 * 1000
)

// namedDay returns the day whose table is in the root of a block.
func namedDay(b *ledger.Header) uint64 { return (b.Time - min(b.Time, saveMillis)) / state.DayMillis }

func savedRow(encoded []byte) (*pack.KeyHash, day) {
	return (*pack.KeyHash)(encoded), day(binary.BigEndian.Uint16(encoded[len(pack.KeyHash{}):]))
}

func appendRow(encoded []byte, key *pack.KeyHash, last day) []byte {
	return binary.BigEndian.AppendUint16(append(encoded, key[:]...), uint16(last))
}

// A manifest names the pages of the table as of the midnight that begins a day. It follows from the log alone.
type manifest struct {
	day, horizon uint64
	pages        []page
}

type page struct {
	hospital string
	rows     uint64
	hash     ledger.Hash
}

func (m *manifest) Code(c *ledger.Codec) {
	ledger.Uint64(c, &m.day)
	ledger.Uint64(c, &m.horizon)
	ledger.Each(c, &m.pages, func(p *page) {
		c.String(&p.hospital)
		ledger.Uint64(c, &p.rows)
		p.hash.Code(c)
	})
}

func (m *manifest) sum() ledger.Hash { return sha256.Sum256(ledger.Marshal(m)) }

func (m *manifest) rowsBefore(page int) (rows int64) {
	for _, p := range m.pages[:page] {
		rows += int64(p.rows) //nolint:gosec // at most pageRows
	}
	return rows
}

// A save is a table on this node's disk.
type save struct {
	manifest
	proof ledger.Header // a block of its day or later: the save is true for as long as that is in the log

	hash ledger.Hash // of the manifest; not encoded
}

func (s *save) Code(c *ledger.Codec) {
	s.manifest.Code(c)
	s.proof.Code(c)
	if c.Decoding() {
		s.hash = s.sum()
	}
}

func manifestName(day uint64) string { return fmt.Sprint("table-", day) }
func rowsName(day uint64) string     { return fmt.Sprint("rows-", day) }

// A damageError reports a save that is not what its manifest says.
type damageError struct{ day uint64 }

func (e damageError) Error() string {
	return fmt.Sprintf("the saved table of day %d is damaged", e.day)
}

// read returns a page's rows, checked.
func (s *save) read(folder disk.Folder, number int) ([]byte, error) {
	p := s.pages[number]
	rows, err := folder.Read(rowsName(s.day), 0, int(s.rowsBefore(number))*savedRowBytes, int(p.rows)*savedRowBytes) //nolint:gosec // at most pageRows
	if err = disk.UnlessUnreadable(err); err != nil {
		return nil, err
	} else if sha256.Sum256(rows) != p.hash {
		return nil, damageError{s.day}
	}
	return rows, nil
}

// writeSave makes a save from the pages that fill adds, which are in order.
func writeSave(folder disk.Folder, day, horizon uint64, proof *ledger.Header, fill func(add func(hospital string, rows []byte) error) error) (*save, error) {
	if err := removeSave(folder, day); err != nil {
		return nil, err
	}
	file, err := folder.FS.Open(folder.Path(rowsName(day)), vfs.Write)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s := &save{manifest: manifest{day: day, horizon: horizon}, proof: *proof}
	var offset int64
	err = fill(func(hospital string, rows []byte) error {
		const syncPages = 32                                                                              // so that no sync holds the disk for long
		s.pages = append(s.pages, page{hospital, uint64(len(rows) / savedRowBytes), sha256.Sum256(rows)}) //nolint:gosec // a length
		_, err := file.WriteAt(rows, offset)
		offset += int64(len(rows))
		if err == nil && len(s.pages)%syncPages == 0 {
			err = file.Sync()
		}
		return err
	})
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = disk.ReplaceItems(folder, manifestName(day), s)
	}
	if err != nil {
		return nil, errors.Join(err, removeSave(folder, day))
	}
	s.hash = s.sum()
	return s, nil
}

func removeSave(folder disk.Folder, day uint64) error {
	return errors.Join(folder.Remove(manifestName(day)), folder.Remove(rowsName(day)))
}

// A pager cuts rows, which come in order of hospital and key, into pages.
type pager struct {
	add      func(hospital string, rows []byte) error // must not keep the rows
	hospital string
	rows     []byte
}

func (p *pager) take(hospital string, key pack.KeyHash, last uint64) error {
	if hospital != p.hospital || len(p.rows) == pageRows*savedRowBytes {
		if err := p.flush(); err != nil {
			return err
		}
	}
	p.hospital, p.rows = hospital, appendRow(p.rows, &key, dayOf(last))
	return nil
}

func (p *pager) flush() error {
	rows := p.rows
	p.rows = p.rows[:0]
	if len(rows) == 0 {
		return nil
	}
	return p.add(p.hospital, rows)
}

// A merger takes the rows that are new since an earlier save, and puts that save's live rows among them.
type merger struct {
	out     pager
	folder  disk.Folder
	earlier *save
	horizon day

	next     int // page of the earlier save
	hospital string
	rows     []byte // what is left of the page before that
}

func (m *merger) take(hospital string, key pack.KeyHash, last uint64) error {
	if err := m.copyBefore(hospital, &key); err != nil {
		return err
	}
	return m.out.take(hospital, key, last)
}

// copyBefore copies the earlier rows that come before a row, and passes over the one that it replaces. With no key it copies all.
func (m *merger) copyBefore(hospital string, key *pack.KeyHash) (err error) {
	for len(m.rows) > 0 || m.next < len(m.earlier.pages) {
		if len(m.rows) == 0 {
			if m.rows, err = m.earlier.read(m.folder, m.next); err != nil {
				return err
			}
			m.hospital = m.earlier.pages[m.next].hospital
			m.next++
		}
		old, last := savedRow(m.rows)
		if key != nil && (m.hospital > hospital || m.hospital == hospital && bytes.Compare(old[:], key[:]) > 0) {
			break
		}
		m.rows = m.rows[savedRowBytes:]
		if replaced := key != nil && m.hospital == hospital && *old == *key; replaced || last < m.horizon {
			continue
		} else if err := m.out.take(m.hospital, *old, uint64(last)); err != nil {
			return err
		}
	}
	return nil
}

// latestSave returns the last of some saves, which are in order, that is of a day or earlier. With none it returns the empty table of day 0.
func latestSave(saves []*save, day uint64) *save {
	for _, s := range slices.Backward(saves) {
		if s.day <= day {
			return s
		}
	}
	return new(save)
}

// makeSave saves the table of a day, from an earlier save and the visits since.
func makeSave(ctx context.Context, c *Config, earlier *save, day uint64, proof *ledger.Header) (*save, error) {
	horizon := c.Membership().Scopes.HorizonOn(day)
	return writeSave(c.Folder, day, horizon, proof, func(add func(string, []byte) error) error {
		m := &merger{out: pager{add: add}, folder: c.Folder, earlier: earlier, horizon: dayOf(horizon)}
		if day == 0 {
			return nil
		}
		window := scope.Window{FromDay: max(horizon, earlier.day), Until: day*state.DayMillis - 1, Last: proof}
		if err := c.Patients.LastDays(ctx, window, m.take); err != nil {
			return err
		} else if err := m.copyBefore("", nil); err != nil {
			return err
		}
		return m.out.flush()
	})
}
