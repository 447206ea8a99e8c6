//go:build unix

package peer

import "syscall"
import "example.com/kestrel/internal/probe"

func writeNoWait(fd uintptr, b []byte) (int, error) {
	if probe.TrialRaw {
		return probe.RawCall(syscall.SYS_WRITE, fd, b)
	}
	return syscall.Write(int(fd), b)
}
