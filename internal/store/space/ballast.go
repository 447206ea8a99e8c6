package space

import (
	"crypto/rand"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

// BallastFile holds room on the disk that no other program can take. A node deletes it when something else has
// filled the disk, since both a start and a drop must write a little before they free anything. Nothing reads it.
const BallastFile = "ballast"

// The ballast is four segments, within these bounds. A start needs room for one, up to 4 MiB.
const (
	leastBallastBytes = 1 << 20
	mostBallastBytes  = 8 << 20
	ballastStepBytes  = 256 << 10
)

// A ballast is used under the gauge's lock.
type ballast struct {
	folder disk.Folder
	bytes  int64
	laid   bool
}

func newBallast(f disk.Folder, segmentBytes int) ballast {
	b := ballast{folder: f, bytes: min(max(4*int64(segmentBytes), leastBallastBytes), mostBallastBytes)}
	files, _ := f.List(".") // if it cannot tell, the file is written again
	b.laid = files[BallastFile] >= b.bytes
	return b
}

// SpendBallast deletes the ballast of a folder that a node has failed to open for lack of room, and reports whether there was one.
func SpendBallast(f disk.Folder) bool { return f.FS.Remove(f.Path(BallastFile)) == nil }

// adjust deletes the ballast once the reserve is nearly gone, and writes it when there is room again.
// It returns the free bytes as they would be with the ballast, so that deleting it does not look like relief.
func (b *ballast) adjust(free, reserve int64) int64 {
	switch {
	case b.laid && free < min(reserve/8, b.bytes):
		b.laid = !SpendBallast(b.folder)
		return free
	case b.laid:
		return free
	case free-b.bytes > reserve:
		b.laid = b.lay() == nil
	}
	return free - b.bytes
}

// lay writes random bytes, which a file system cannot compress. It needs no sync: the room is taken once the writes return.
func (b *ballast) lay() error {
	file, err := b.folder.FS.Open(b.folder.Path(BallastFile), vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	step := make([]byte, ballastStepBytes)
	for offset := int64(0); offset < b.bytes && err == nil; offset += ballastStepBytes {
		rand.Read(step)
		_, err = file.WriteAt(step, offset)
	}
	return err
}
