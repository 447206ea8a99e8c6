package birthmark

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// born returns when a file was made, or "" if that is not known.
func born(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d\n", stat.Btime.Sec, stat.Btime.Nsec)
}
