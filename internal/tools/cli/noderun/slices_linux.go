package noderun

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// From Linux 6.12, a thread that asks for a short time slice runs sooner when it wakes, and gets no larger a share.
// An append wakes several threads in turn, and on a crowded machine each would wait out another program's slice.
// See journal/design/classes-of-work.md.
const timeSlice = 300 * time.Microsecond

// shortenTimeSlices sets the slice of every thread, which later threads inherit. It needs no privilege.
// A node runs as well as before if the kernel ignores or refuses it.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL { // the operator's policy and niceness stay
			attr.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
