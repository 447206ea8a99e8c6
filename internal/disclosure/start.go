package disclosure

import (
	"fmt"
	"path/filepath"
	"sync/atomic"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/disk"
)

// begunFile is there from the start of a run until its first batch is saved, which has to wait for all the records to be read.
// A run that finds it follows one that may have given entries, and has left no record.
var begunFile = filepath.Join(Folder, "begun")

// A start is the writing of begunFile.
type start struct {
	mu           await.Mutex
	done         atomic.Bool
	afterLostRun bool // does not change once done is set
}

// Begin must succeed before the node gives any entry. From then on, a loss of this run's records shows as a gap.
func (r *Recorder) Begin() error {
	s, folder := &r.start, r.config.Folder
	if s.done.Load() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.done.Load() {
		return nil
	}
	files, err := folder.List(Folder)
	_, s.afterLostRun = files[filepath.Base(begunFile)]
	if err == nil {
		err = folder.FS.MkdirAll(folder.Path(Folder))
	}
	if err == nil {
		err = folder.Replace(begunFile, disk.Label(folder.Log))
	}
	if err == nil {
		err = r.notes.replay(files)
	}
	if err != nil {
		return fmt.Errorf("this node cannot write its records of access, so it gives no entries: %w", err)
	}
	s.done.Store(true)
	return nil
}
