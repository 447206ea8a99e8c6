package space

import (
	"testing"
	"time"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

const (
	diskBytes    = 32 << 20
	reserveBytes = diskBytes / reservesPerDisk
)

// A rig is a gauge on a disk that another file fills.
type rig struct {
	*Gauge
	t     *testing.T
	files *vfs.Mem
	use   Use
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, files: vfs.NewMem()}
	r.files.SetSize(diskBytes)
	r.Gauge = NewGauge(disk.Folder{FS: r.files, Dir: "/data"}, disk.MinSegmentBytes, func() Use { return r.use })
	r.Measure(time.Time{})
	return r
}

// leave has so many bytes free beside the ballast, and measures.
func (r *rig) leave(bytes int64) headroom.Level {
	_ = r.files.Remove("/other") // there is none at first
	if err := (disk.Folder{FS: r.files, Dir: "/"}).Create("other", make([]byte, diskBytes-leastBallastBytes-bytes)); err != nil {
		r.t.Fatal(err)
	}
	r.Measure(time.Time{})
	return r.Room().Level
}

func (r *rig) hasBallast() bool {
	files, _ := r.folder.List(".") // it never fails
	return files[BallastFile] == leastBallastBytes
}

func TestWritesAreGivenUpOneKindAfterAnother(t *testing.T) {
	r := newRig(t)
	for _, step := range []struct {
		sixteenths                        int64 // of the reserve
		level                             headroom.Level
		takesNew, takesCommitted, ballast bool
	}{
		{33, headroom.Ample, true, true, true},
		{17, headroom.Short, true, true, true},
		{13, headroom.Full, true, true, true},
		{9, headroom.Closed, false, true, true},
		{5, headroom.Closed, false, false, true},
		{1, headroom.Exhausted, false, false, false},
		{1, headroom.Exhausted, false, false, false}, // the ballast's room is no relief
		{19, headroom.Full, true, true, true},
		{21, headroom.Short, true, true, true},
	} {
		level := r.leave(step.sixteenths * reserveBytes / 16)
		if level != step.level || r.TakeNew(1) != step.takesNew || r.TakeCommitted(1) != step.takesCommitted || r.hasBallast() != step.ballast {
			t.Errorf("want %+v, and the level is %d; new: %v; committed: %v; ballast: %v", step, level, r.TakeNew(1), r.TakeCommitted(1), r.hasBallast())
		}
	}
}

func TestRoomIsKeptForTheBodiesThatAreOwed(t *testing.T) {
	r := newRig(t)
	r.use.Owed = 4 * reserveBytes
	if level := r.leave(4*reserveBytes + reserveBytes/2); level != headroom.Closed || r.TakeNew(1) || r.ForCommitted() < int(r.use.Owed) {
		t.Errorf("the level is %d, with room for %d committed bytes", level, r.ForCommitted())
	}
}

func TestABurstBetweenMeasurementsCannotTakeTheReserve(t *testing.T) {
	r := newRig(t)
	r.leave(3 * reserveBytes)
	taken := 0
	for r.TakeNew(1024) {
		taken += 1024
	}
	if want := 3*reserveBytes - reserveBytes*3/4; taken != want {
		t.Errorf("it took %d bytes, and not %d", taken, want)
	}
}

func TestTheForecastGoesByWhatCannotBeDropped(t *testing.T) {
	var f forecast
	var left time.Duration
	for second := range int64(10) {
		left = f.add(time.Unix(second, 0), 1000*second, 60_000)
	}
	if left != time.Minute {
		t.Errorf("60,000 bytes last %v at 1,000 a second", left)
	}
	if left = f.add(time.Unix(10, 0), -1, 60_000); left != 0 {
		t.Errorf("after a trim they last %v", left)
	}
}
