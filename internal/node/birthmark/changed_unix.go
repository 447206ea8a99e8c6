//go:build unix

package birthmark

import "golang.org/x/sys/unix"

// changed returns when a file's inode last changed, or "" if that is not known.
func changed(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return format(stat.Ctim.Unix())
}
