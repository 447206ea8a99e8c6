package priority

import "golang.org/x/sys/unix"

const canLower = true

// lowerThread adds to the niceness that the operator gave the node. If the kernel refuses, the work goes on at the usual priority.
func lowerThread(c Class) {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness()+int(c))
}

// niceness is the calling thread's. The system call gives 20 less that.
func niceness() int {
	raw, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()) // it cannot fail for the caller
	return 20 - raw
}
