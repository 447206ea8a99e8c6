package derived

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A shield keeps from Pebble what it cannot bear. If a write or a sync fails, Pebble may panic, try again
// for ever, or record a file twice. So the first such failure ends the database instead, and from
// then on every change is dropped and called a success. The files are left as a crash would leave them.
type shield struct {
	vfs.FS
	db *DB
}

// change makes a change unless the database has failed, and reports whether it did.
func (s shield) change(do func() error) bool {
	if s.db.Failed.Err() != nil {
		return false
	}
	err := do()
	if err != nil {
		s.db.Fail(err)
	}
	return err == nil
}

func (s shield) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	created := s.change(func() (err error) {
		file, err = s.FS.Create(name, category)
		return err
	})
	if created {
		return shieldedFile{file, s}, nil
	}
	file, err := vfs.NewMem().Create("dropped", category)
	return shieldedFile{file, s}, err
}

func (s shield) OpenDir(name string) (vfs.File, error) {
	dir, err := s.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return shieldedFile{dir, s}, nil
}

func (s shield) Remove(name string) error {
	if s.db.Failed.Err() != nil {
		return nil
	}
	return s.FS.Remove(name) // Pebble bears this failure, and removes files that may not be there
}

func (s shield) Rename(from, to string) error {
	s.change(func() error { return s.FS.Rename(from, to) })
	return nil
}

// tableEnding is the format and the magic number with which each of Pebble's tables ends.
// No checksum covers them, and Pebble panics on a table that seems to be of the next format.
const tableEnding = "\x04\x00\x00\x00\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"

func (s shield) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if err := checkEnding(file); err != nil {
		err = fmt.Errorf("%s: %w", name, err)
		s.db.Fail(err)
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func checkEnding(file vfs.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	ending := make([]byte, len(tableEnding))
	if _, err := file.ReadAt(ending, max(0, info.Size()-int64(len(ending)))); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if string(ending) != tableEnding {
		return errors.New("its footer is damaged")
	}
	return nil
}

type shieldedFile struct {
	vfs.File
	shield shield
}

func (f shieldedFile) Write(p []byte) (int, error) {
	f.shield.change(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f shieldedFile) Sync() error {
	f.shield.change(f.File.Sync)
	return nil
}

func (f shieldedFile) SyncData() error {
	f.shield.change(f.File.SyncData)
	return nil
}

func (f shieldedFile) SyncTo(length int64) (fullSync bool, _ error) {
	f.shield.change(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}

func (f shieldedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.shield.db.Fail(err)
	}
	return nil
}
