// Package rank keeps bulk work from delaying a node's own appends, votes and barriers. It holds three trials, which a bed's build can turn on.
package rank

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/probe"
)

// A Class is work that comes after appends.
type Class int

// The classes, in order.
const (
	Live Class = iota
	Rest
)

var (
	gate  = probe.Number("GATE", 0)
	nice  = [...]int{probe.Number("NICE_LIVE", 0), probe.Number("NICE_REST", 0)}
	turns = [...]chan struct{}{make(chan struct{}, gate), make(chan struct{}, 1)}
)

// Turn waits until few enough of the class are running. The caller must not block before it calls done.
func (c Class) Turn() (done func()) {
	if gate == 0 {
		return func() {}
	}
	turns[c] <- struct{}{}
	runtime.Gosched()
	return func() { <-turns[c] }
}

// OwnThread gives the calling goroutine a thread of the class's priority, which ends with it.
func (c Class) OwnThread() {
	if nice[c] > 0 {
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice[c])
	}
}

// ShortenSlices asks the kernel to run this process's threads sooner, for less long.
func ShortenSlices() {
	slice := probe.Number("SLICE_US", 0)
	tasks, _ := os.ReadDir("/proc/self/task")
	for i := 0; slice > 0 && i < len(tasks); i++ {
		id, _ := strconv.Atoi(tasks[i].Name())
		if err := unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(slice) * 1000}, 0); err != nil {
			panic(err)
		}
	}
}
