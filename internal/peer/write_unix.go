//go:build unix && (!linux || race)

package peer

import "syscall"

func writeNoWait(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
