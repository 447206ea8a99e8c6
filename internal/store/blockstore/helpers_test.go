package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	testDir          = "/data"
	testSegmentBytes = 16 << 10
)

func keepAll() bool  { return true }
func keepNone() bool { return false }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a store, and the log that a test writes to it.
type rig struct {
	*Store
	t       testing.TB
	log     *ledgertest.Log
	fs      *vfs.Mem
	durable *chain.Disk
}

// newLog returns a log of the given height, whose blocks have one entry of about 1 KB.
func newLog(height int) *ledgertest.Log { return grow(ledgertest.New(1, 3, 0), height) }

func grow(log *ledgertest.Log, height int) *ledgertest.Log {
	for len(log.Blocks) < height {
		log.Append(payload(ledger.Height(len(log.Blocks) + 1)))
	}
	return log
}

// mark begins a block's payload, and can be found on the disk however the rest is compressed.
func mark(h ledger.Height) string { return fmt.Sprintf("<order %d>", h) }

// payload does not compress.
func payload(h ledger.Height) string {
	noise := make([]byte, 1000)
	must(rand.NewChaCha8([32]byte{byte(h)}).Read(noise))
	return mark(h) + string(noise)
}

func openRig(t testing.TB, log *ledgertest.Log, fs *vfs.Mem) *rig {
	t.Helper()
	s, durable, err := Open(testDir, Options{Log: log.ID, FS: fs, SegmentBytes: testSegmentBytes})
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return &rig{s, t, log, fs, durable}
}

func (r *rig) reopen() *rig {
	r.t.Helper()
	check(r.t, r.Close())
	return openRig(r.t, r.log, r.fs)
}

// sync writes, and waits until that is durable.
func (r *rig) sync(writes ...chain.Write) {
	r.t.Helper()
	synced := make(chan struct{})
	r.Write(writes, func() { close(synced) })
	select {
	case <-synced:
	case err := <-r.Failed():
		r.t.Fatal(err)
	}
}

// commit writes and commits each block on its own.
func (r *rig) commit(low, high ledger.Height) {
	r.t.Helper()
	for h := low; h <= high; h++ {
		r.sync(committed(r.log, h, h)...)
	}
}

// settle does now what the background would do soon.
func (r *rig) settle() {
	r.t.Helper()
	check(r.t, errors.Join(r.withFiles(r.file), r.saveSnapshot(), r.saveUpcoming()))
}

func (r *rig) wantHeld(want ...Range) {
	r.t.Helper()
	if got := r.Inventory().Held; !slices.Equal(got, want) {
		r.t.Fatalf("holds %v, want %v", got, want)
	}
}

func (r *rig) wantProven(want ...Range) {
	r.t.Helper()
	if got := r.Inventory().Proven; !slices.Equal(got, want) {
		r.t.Fatalf("has evidence of %v, want %v", got, want)
	}
}

// wantReadable requires that Read gives exactly the log's blocks, in spans that verify.
func (r *rig) wantReadable(low, high ledger.Height) {
	r.t.Helper()
	for h := low; h <= high; {
		span, err := r.Read(h, 3000)
		if err != nil {
			r.t.Fatalf("read block %d: %v", h, err)
		}
		check(r.t, checkSpan(r.log, span, h))
		h += ledger.Height(len(span.Blocks))
	}
	for h := low; h <= high; h++ {
		if b, err := r.ReadBlock(h); err != nil || !sameBlock(b, r.log.Block(h).Block) {
			r.t.Fatalf("block %d cannot be read alone: %v", h, err)
		}
	}
}

func (r *rig) scrubAll() {
	r.t.Helper()
	check(r.t, r.Check())
	for next := r.Inventory().Top.Height; next > 0; {
		var err error
		next, _, err = r.Scrub(next, 1<<20)
		check(r.t, err)
	}
}

func checkSpan(log *ledgertest.Log, span *ledger.Span, from ledger.Height) error {
	for i, b := range span.Blocks {
		if h := from + ledger.Height(i); !sameBlock(b, log.Block(h).Block) {
			return fmt.Errorf("block %d is not the log's", h)
		}
	}
	return log.Lineage.CheckCertificate(&span.Certificate, &span.Blocks[len(span.Blocks)-1].Header)
}

func sameBlock(a, b *ledger.Block) bool { return bytes.Equal(ledger.Marshal(a), ledger.Marshal(b)) }

func hardState(s string) chain.Write { return chain.Write{HardState: []byte(s)} }

func blocks(log *ledgertest.Log, low, high ledger.Height) []chain.Write {
	var writes []chain.Write
	for h := low; h <= high; h++ {
		writes = append(writes, chain.Write{Block: log.Block(h).Block})
	}
	return writes
}

func committed(log *ledgertest.Log, low, high ledger.Height) []chain.Write {
	return append(blocks(log, low, high), chain.Write{Commit: log.Span(low, high)})
}

// installSnapshot begins at the snapshot's checkpoint.
func installSnapshot(log *ledgertest.Log, snapshot *state.Snapshot) []chain.Write {
	return append(committed(log, snapshot.Height, snapshot.Height), chain.Write{Snapshot: snapshot})
}

func chainOf(log *ledgertest.Log, low, high ledger.Height) *Chain {
	span := log.Span(low, high)
	return &Chain{span.Blocks, []ledger.Certificate{span.Certificate}}
}

// files returns the content of each file in the data folder.
func files(fs vfs.FS) map[string][]byte {
	all := map[string][]byte{}
	f := disk.Folder{FS: fs, Dir: testDir}
	for _, dir := range []string{".", disk.SegmentsDir, indexDir, evidenceDir, chunksDir} {
		for base := range must(f.List(dir)) {
			all[path.Join(dir, base)] = must(f.Read(path.Join(dir, base), 0, 0, disk.ToEnd))
		}
	}
	return all
}

func setFile(t testing.TB, fs vfs.FS, name string, data []byte) {
	t.Helper()
	check(t, disk.Folder{FS: fs, Dir: testDir}.Replace(name, data))
}

func flipBit(t testing.TB, fs vfs.FS, name string, offset int) {
	t.Helper()
	file := must(fs.Open(path.Join(testDir, name), vfs.Write))
	var b [1]byte
	must(file.ReadAt(b[:], int64(offset)))
	b[0] ^= 1 << (offset % 8)
	must(file.WriteAt(b[:], int64(offset)))
	check(t, file.Sync())
}

// rot flips a bit wherever the files under dir hold the given bytes.
func rot(t testing.TB, fs vfs.FS, dir string, in []byte) {
	t.Helper()
	found := false
	for name, data := range files(fs) {
		if at := bytes.Index(data, in); at >= 0 && strings.HasPrefix(name, dir) {
			flipBit(t, fs, name, at)
			found = true
		}
	}
	if !found {
		t.Fatalf("no file under %q holds the bytes", dir)
	}
}

func rotBlock(t testing.TB, fs vfs.FS, h ledger.Height) {
	t.Helper()
	rot(t, fs, disk.SegmentsDir, []byte(mark(h)))
}

// tipOf is the highest block that the core would find.
func tipOf(durable *chain.Disk) (tip ledger.Tip) {
	all := slices.Clone(durable.Pending)
	for _, span := range durable.Committed {
		all = append(all, span.Blocks...)
	}
	for _, b := range all {
		if b.Tip().Above(tip) {
			tip = b.Tip()
		}
	}
	return tip
}

func committedHeights(durable *chain.Disk) Range {
	if len(durable.Committed) == 0 {
		return Range{Low: 1, High: 0}
	}
	return Range{Low: durable.Committed[0].Blocks[0].Height, High: durable.Committed[len(durable.Committed)-1].Certificate.Tip.Height}
}

func pendingHeights(durable *chain.Disk) []ledger.Height {
	var heights []ledger.Height
	for _, b := range durable.Pending {
		heights = append(heights, b.Height)
	}
	return heights
}
