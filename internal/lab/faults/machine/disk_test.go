package machine

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func soundDisk(t *testing.T, dir string) *disk {
	d, err := newDisk(dir, func() Disk { return Disk{} })
	must(t, err)
	return d
}

func writeTo(t *testing.T, fs vfs.FS, name string, offset int, data []byte, sync bool) {
	f, err := fs.Open(name, vfs.Write)
	must(t, err)
	_, err = f.WriteAt(data, int64(offset))
	if must(t, err); sync {
		must(t, f.Sync())
	}
	must(t, f.Close())
}

func contents(t *testing.T, fs vfs.FS, dir string) map[string]string {
	sizes, err := fs.List(dir)
	must(t, err)
	all := map[string]string{}
	for name, size := range sizes {
		f, err := fs.Open(filepath.Join(dir, name), 0)
		must(t, err)
		data := make([]byte, size)
		_, err = f.ReadAt(data, 0)
		must(t, errors.Join(err, f.Close()))
		all[name] = string(data)
	}
	return all
}

// The store's own tests use a file system in memory, which models power in another way.
func TestPowerLossLeavesWhatTheModelInMemoryDoes(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		dir := filepath.Join(t.TempDir(), "data")
		must(t, os.Mkdir(dir, 0o700))
		model, d := vfs.NewMem(), soundDisk(t, dir)
		name := func() string { return filepath.Join(dir, string(rune('a'+random.IntN(3)))) }
		for step := range 60 {
			a, b, offset, action := name(), name(), random.IntN(2000), random.IntN(12)
			data := bytes.Repeat([]byte{byte(step + 1)}, 1+random.IntN(2000))
			for _, fs := range []vfs.FS{model, d} {
				switch {
				case action < 6:
					writeTo(t, fs, a, offset, data, action < 2)
				case action == 6 && a != b:
					must(t, ifThere(fs.Rename(a, b)))
				case action == 7:
					must(t, ifThere(fs.Remove(a)))
				case action == 8 || action == 9:
					must(t, fs.SyncDir(dir))
				}
			}
			if action == 11 {
				keep := func() bool { return step%4 == 0 }
				_, err := LosePower(dir, keep)
				must(t, err)
				if !keep() { // the model keeps all only sector by sector
					model = model.Crash(keep)
				} else {
					model = settled(t, model, dir)
				}
			}
			if action >= 10 { // a restart, which by itself neither loses nor syncs anything
				d = soundDisk(t, dir)
			}
			if !maps.Equal(contents(t, model, dir), contents(t, d, dir)) {
				t.Fatalf("seed %d: after step %d, of kind %d, the disk differs from the model", seed, step, action)
			}
		}
	}
}

func settled(t *testing.T, model *vfs.Mem, dir string) *vfs.Mem {
	after := vfs.NewMem()
	for name, data := range contents(t, model, dir) {
		writeTo(t, after, filepath.Join(dir, name), 0, []byte(data), true)
	}
	must(t, after.SyncDir(dir))
	return after
}

func TestATornWriteKeepsWholeSectors(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	must(t, os.Mkdir(dir, 0o700))
	d, name := soundDisk(t, dir), filepath.Join(dir, "a")
	sectors := func(s string) (data []byte) {
		for _, c := range []byte(s) {
			data = append(data, bytes.Repeat([]byte{c}, sectorBytes)...)
		}
		return data
	}
	writeTo(t, d, name, 0, sectors("oo"), true)
	must(t, d.SyncDir(dir))
	writeTo(t, d, name, 0, sectors("nnnnn"), false)

	asked := 0
	unsynced, err := LosePower(dir, func() bool { asked++; return asked%2 == 1 }) // the names come first
	must(t, err)
	if got := contents(t, d, dir)["a"]; got != string(sectors("on\x00n")) || unsynced != 5*sectorBytes {
		t.Errorf("of %d unsynced bytes, this is left: %q", unsynced, got)
	}
}

func TestAFullDiskWritesPartAndFails(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	must(t, os.Mkdir(dir, 0o700))
	var state Disk
	d, err := newDisk(dir, func() Disk { return state })
	must(t, err)
	f, err := d.Open(filepath.Join(dir, "a"), vfs.Write)
	must(t, err)
	defer f.Close()

	state = Disk{Full: true, FailSyncs: true}
	if n, err := f.WriteAt([]byte("half"), 0); n != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write gave %d, %v", n, err)
	}
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("a sync gave %v", err)
	}
}
