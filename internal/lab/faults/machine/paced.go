package machine

import (
	"os"
	"strconv"
	"sync"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

// DiskRateVariable, in the environment of a node on the real machine, holds its disk to so many bytes a second.
const DiskRateVariable = "KESTREL_LAB_DISK_BYTES_PER_SECOND"

// diskBurst is how much of its idle time a paced disk may make up for.
const diskBurst = 5 * time.Millisecond

// A paced disk reads and writes so many bytes a second together, first come first served. No read is spared by a cache.
type paced struct {
	vfs.FS
	bytesPerSecond float64

	mu        sync.Mutex
	busyUntil time.Time
}

func pacedIfAsked(disk vfs.FS) vfs.FS {
	if rate, err := strconv.ParseFloat(os.Getenv(DiskRateVariable), 64); err == nil && rate > 0 {
		return &paced{FS: disk, bytesPerSecond: rate}
	}
	return disk
}

// move returns when the disk has had time for so many more bytes.
func (d *paced) move(bytes int) {
	d.mu.Lock()
	if earliest := time.Now().Add(-diskBurst); d.busyUntil.Before(earliest) {
		d.busyUntil = earliest
	}
	d.busyUntil = d.busyUntil.Add(time.Duration(float64(bytes) / d.bytesPerSecond * float64(time.Second)))
	done := d.busyUntil
	d.mu.Unlock()
	time.Sleep(time.Until(done))
}

func (d *paced) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := d.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	if puncher, ok := f.(vfs.Puncher); ok {
		return struct {
			pacedFile
			vfs.Puncher
		}{pacedFile{f, d}, puncher}, nil
	}
	return pacedFile{f, d}, nil
}

type pacedFile struct {
	vfs.File
	disk *paced
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.move(len(p))
	return f.File.ReadAt(p, offset)
}

func (f pacedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.move(len(p))
	return f.File.WriteAt(p, offset)
}
