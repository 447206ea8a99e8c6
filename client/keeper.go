package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// Each process appends what it keeps to an evidence bundle of its own, which it holds locked, in a folder that
// any number may share. Now and then it writes a new bundle with only what must still be kept, and removes the
// old one. A new process takes over the bundles that no one holds, so they do not pile up.
//
// No call waits for the disk. A kill can lose the commits of the last writeEvery, and a power
// cut those of the last few seconds. Lost commits are lost evidence, and never a wrong answer.

const (
	writeEvery = 10 * time.Millisecond // at most
	syncEvery  = time.Second           // while any commit has waited as long for confirmation

	// slackBytes is how much of a bundle may be of no more use, beyond as much as is of use.
	slackBytes = 1 << 20
	// tailBytes is how much is read of a bundle that another process holds. That shows how far that one has got.
	tailBytes = 64 << 10
)

// A keeper writes what is kept to the disk. One goroutine uses it at a time.
type keeper struct {
	*kept
	dir    string // empty if nothing is to be written
	prefix string // of the names of this log's bundles

	file      *os.File
	size      int
	unsynced  bool
	replaced  map[string]int64 // bundles to remove once a new one is synced, with their sizes
	failure   error            // of the last write
	abandoned atomic.Bool      // a recovery has left what is kept behind, and the caller has been given the evidence
}

// openKeeper takes over what earlier processes kept. If the folder cannot be made, it tries the user's cache folder.
func openKeeper(k *kept, dir string, log ledger.Hash) *keeper {
	w := &keeper{kept: k, dir: dir, prefix: hex.EncodeToString(log[:8]) + "-", replaced: map[string]int64{}}
	if dir == "" {
		return w
	}
	if cache, err := os.UserCacheDir(); os.MkdirAll(dir, 0o700) != nil && err == nil {
		w.dir = filepath.Join(cache, "kestrel", "kept")
		w.failure = os.MkdirAll(w.dir, 0o700)
	}
	// A bundle that vanishes meanwhile has a successor, which a second look finds.
	read := map[string]bool{}
	for range 2 {
		entries, _ := os.ReadDir(w.dir) // a write will fail too, and that is reported
		for _, entry := range entries {
			if name := entry.Name(); strings.HasPrefix(name, w.prefix) && entry.Type().IsRegular() && !read[name] {
				read[name] = true
				w.load(filepath.Join(w.dir, name))
			}
		}
	}
	return w
}

func (w *keeper) load(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	free := !isLocked(file)
	info, err := file.Stat()
	if err != nil || info.Size() == 0 { // its owner may be about to lock it
		return
	}
	if free {
		if _, err := audit.ReadBundle(file, w.inherit); err == nil {
			w.replaced[path] = info.Size()
		}
		return
	}
	var highest audit.Record
	_, _ = audit.ReadBundle(io.NewSectionReader(file, max(0, info.Size()-tailBytes), tailBytes), func(r audit.Record) { // its owner keeps it
		if isWhole(r.Commit) && tipOf(r.Commit).Height > tipOf(highest.Commit).Height {
			highest = r
		}
	})
	w.inherit(highest)
}

// run writes until ctx ends.
func (w *keeper) run(ctx context.Context) {
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.news:
			w.write()
			sleep(ctx, writeEvery)
		case <-ticker.C:
			if _, waited := w.backlog(); w.failure != nil || w.file != nil && len(w.replaced) > 0 {
				w.rewrite()
			} else if w.unsynced && waited >= syncEvery {
				w.unsynced, w.failure = false, w.file.Sync()
			}
		}
	}
}

// write appends the new records. After a failure they are left to the next rewrite.
func (w *keeper) write() {
	records, useful := w.takeRecords(false)
	if w.dir == "" || w.failure != nil || len(records) == 0 {
		return
	}
	bundle := bundleOf(records)
	if w.size+len(bundle) > slackBytes+2*useful {
		w.rewrite()
		return
	}
	if w.file == nil {
		w.file, w.failure = w.create()
	}
	if w.failure == nil {
		_, w.failure = w.file.Write(bundle)
		w.size, w.unsynced = w.size+len(bundle), true
	}
}

func bundleOf(records []audit.Record) (bundle []byte) {
	for _, r := range records {
		bundle = audit.AppendRecord(bundle, r)
	}
	return bundle
}

func (w *keeper) create() (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(w.dir, w.prefix+rand.Text()+audit.BundleSuffix), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		lock(file)
	}
	return file, err
}

// rewrite puts all that is kept in a new bundle. Only once that is synced does it remove the old ones.
func (w *keeper) rewrite() {
	records, _ := w.takeRecords(true)
	bundle := bundleOf(records)
	file, err := w.create()
	if w.failure = err; err != nil {
		return
	}
	_, err = file.Write(bundle)
	if w.failure = errors.Join(err, file.Sync(), syncFolder(w.dir)); w.failure != nil {
		_, _ = file.Close(), os.Remove(file.Name()) // the old ones stand
		return
	}
	w.removeOld()
	w.file, w.size, w.unsynced = file, len(bundle), false
}

// removeOld removes this process's bundle, and those that it took over. One that stays is taken over again.
func (w *keeper) removeOld() {
	if w.file != nil {
		_, _ = w.file.Close(), os.Remove(w.file.Name())
		w.file = nil
	}
	for path, size := range w.replaced {
		if info, err := os.Stat(path); err == nil && info.Size() == size { // where there are no locks, its owner may have been alive
			_ = os.Remove(path)
		}
	}
	clear(w.replaced)
}

// close leaves one small bundle, and returns its path. It writes none if the process has verified nothing new.
func (w *keeper) close() (string, error) {
	w.write()
	switch {
	case w.dir == "":
	case w.abandoned.Load():
		w.removeOld()
	case w.file != nil || w.failure != nil:
		w.rewrite()
	}
	if w.file == nil {
		return "", w.failure
	}
	return w.file.Name(), errors.Join(w.failure, w.file.Close())
}
