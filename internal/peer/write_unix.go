//go:build unix

package peer

import "syscall"

func writeNoWait(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
