package node

import "golang.org/x/sys/unix"

// allowHugePages is for the whole process. A kernel that refuses it costs only memory.
func allowHugePages(allow bool) {
	var disable uintptr
	if !allow {
		disable = 1
	}
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, disable, 0, 0, 0)
}
