package disclosure

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Digests are derived data. Whatever has none, or one that is damaged or stale, is read in full, and is digested again.

const (
	// A keeper digests a file once it is full, or has grown by undigestedBytes. It looks for such files at most once in digestEvery.
	undigestedBytes = 32 << 10
	digestEvery     = 10 * time.Second
	// A search is followed by a look for rot in every file, at most once in rereadEvery, with rereadPause between files.
	rereadEvery = 24 * time.Hour
	rereadPause = 50 * time.Millisecond

	objectPrefix = "object-"
	filterSuffix = ".keys"
)

var digestFolder = filepath.Join(Folder, "digests")

// digests keeps each digest in a file, and in memory once it has been used.
type digests struct {
	store    *store
	known    sync.Map     // of *digest, by name. A nil one has no file
	listed   sync.Map     // of []archive.Name, by store: its objects of dropped records at the last search
	bytes    atomic.Int64 // on the disk, roughly
	writing  await.Mutex
	searched await.Signal
}

func digestOfFile(name string) string { return filepath.Join(digestFolder, filepath.Base(name)) }

func digestOfObject(n archive.Name) string {
	return filepath.Join(digestFolder, fmt.Sprintf("%s%x", objectPrefix, n.Hash[:]))
}

// get returns nil if there is no such digest.
func (x *digests) get(name string) *digest {
	known, ok := x.known.Load(name)
	if !ok {
		d, _ := disk.ReadItem[digest](x.store.folder, name) // it is made again
		known, _ = x.known.LoadOrStore(name, d)
	}
	d, _ := known.(*digest)
	return d
}

// put keeps nothing if the disk refuses.
func (x *digests) put(name string, d *digest, filter []byte) {
	if d == nil {
		return
	}
	x.writing.Lock()
	defer x.writing.Unlock()
	folder := x.store.folder
	err := folder.FS.MkdirAll(folder.Path(digestFolder))
	if err == nil && len(filter) > 0 {
		err = folder.Replace(name+filterSuffix, append(disk.Label(folder.Log), filter...))
	}
	if err == nil && disk.ReplaceItems(folder, name, d) == nil {
		x.known.Store(name, d)
		x.bytes.Add(int64(len(filter)) + rangeCostBytes)
	}
}

// forget has a digest made again.
func (x *digests) forget(name string) {
	x.known.Store(name, (*digest)(nil))
	x.store.changed.Raise()
}

// mayName reports whether a digest's batches may name a key.
func (x *digests) mayName(name string, d *digest, key *probe) bool {
	if d.keyBlocks == 0 {
		return false
	}
	const size = keyBlockBytes + disk.ChecksumBytes
	i := key.block(d.keyBlocks)
	block, err := x.store.folder.Read(name+filterSuffix, 0, disk.LabelBytes+int(i)*size, size) //nolint:gosec // of one small file
	if err != nil || len(block) != size || !disk.Sealed(block, d.seed(i)) {
		x.forget(name)
		return true
	}
	return key.isIn(block)
}

// sweep removes the digests of files that have been dropped, and measures the rest.
func (x *digests) sweep(all []series) {
	x.writing.Lock()
	defer x.writing.Unlock()
	live := map[string]bool{}
	for _, in := range all {
		for _, f := range in.files {
			live[filepath.Base(f.name)] = true
		}
	}
	sizes, _ := x.store.folder.List(digestFolder) // or else the next sweep does it
	var bytes int64
	for base, size := range sizes {
		if name := filepath.Join(digestFolder, base); live[strings.TrimSuffix(base, filterSuffix)] || strings.HasPrefix(base, objectPrefix) {
			bytes += max(size, rangeCostBytes)
		} else if x.store.folder.Remove(name) == nil {
			x.known.Delete(name)
		}
	}
	x.bytes.Store(bytes)
}

// keepDigesting has no timer while the store does not change. It rests for as long as it has worked.
func (r *Recorder) keepDigesting(ctx context.Context) {
	var swept time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.store.changed:
		}
		if !await.Sleep(ctx, digestEvery) || !r.config.Keeps() && !r.store.hasOthersThan(r.config.Credentials.Key) {
			continue
		}
		all, _ := r.store.listing() // a store that cannot be loaded has nothing
		if len(all) > 0 && time.Since(swept) > time.Hour {
			r.digests.sweep(all)
			swept = time.Now()
		}
		for _, in := range all {
			for i, f := range in.files {
				if began := time.Now(); r.config.Keeps() && r.digestIfDue(in.id, f, i < len(in.files)-1) && !await.Sleep(ctx, time.Since(began)) {
					return
				}
			}
		}
	}
}

// digestIfDue reports whether it has read the file.
func (r *Recorder) digestIfDue(id seriesID, f *file, full bool) bool {
	name, undigested := digestOfFile(f.name), f.size
	if d := r.digests.get(name); d != nil && int(d.size) <= f.size { //nolint:gosec // of one small file
		undigested -= int(d.size) //nolint:gosec // likewise
	}
	if undigested == 0 || undigested < undigestedBytes && !full || f.rotten || r.config.Room() >= headroom.Full {
		return false
	}
	data, err := r.store.folder.Read(f.name, 0, 0, f.size)
	if err == nil && len(data) == f.size {
		sound := r.genuine(id, parseBatches(data))
		if d, filter := newDigest(sound, f.size, sha256.Sum256(data)); d != nil && len(sound) == f.batches {
			r.digests.put(name, d, filter)
			return true
		}
	}
	if err == nil || disk.Unreadable(err) {
		r.store.noteRot(id, f.name)
	}
	return true
}

// digestObject is given all the batches of an object of dropped records. Such digests may take as much room as the records on the disk.
func (r *Recorder) digestObject(n archive.Name, batches []hashed) {
	name := digestOfObject(n)
	if r.digests.get(name) == nil && r.digests.bytes.Load() < r.config.MaxBytes && r.config.Room() < headroom.Short {
		d, filter := newDigest(batches, 0, n.Hash)
		r.digests.put(name, d, filter)
	}
}

// keepRereading finds the rot in files that searches skip.
func (r *Recorder) keepRereading(ctx context.Context) {
	for rest := time.Duration(0); await.Sleep(ctx, rest); rest = rereadEvery {
		select {
		case <-ctx.Done():
			return
		case <-r.digests.searched:
		}
		all, _ := r.store.listing() // the search has reported any failure
		for _, in := range all {
			for _, f := range in.files {
				if !await.Sleep(ctx, rereadPause) {
					return
				} else if d := r.digests.get(digestOfFile(f.name)); d != nil && r.readDigested(f, d) == nil {
					r.digests.forget(digestOfFile(f.name))
				}
			}
		}
	}
}

// readDigested returns the part of a file that was digested, or nil if it is no longer the same.
func (r *Recorder) readDigested(f *file, d *digest) []byte {
	data, err := r.store.folder.Read(f.name, 0, 0, int(d.size)) //nolint:gosec // of one small file
	if err != nil || ledger.Hash(sha256.Sum256(data)) != d.sum {
		return nil
	}
	return data
}
