package birthmark

import "golang.org/x/sys/unix"

// born returns when a file was made, or "" if that is not known.
func born(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return ""
	}
	return format(stat.Btime.Sec, int64(stat.Btime.Nsec))
}
