package volume

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// deviceOf returns the numbers of the device that holds a path, as sysfs names it.
func deviceOf(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)), err
}
