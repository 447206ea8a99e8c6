package server_test

import (
	"net"
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Only root can make a machine vanish, so this looks for the option that has the kernel end such a connection.
func TestAStreamsSocketEndsSoonAfterItsMachineHasGone(t *testing.T) {
	n := start(t)
	n.system("north").openPacks()
	n.system("north").open()
	files, err := os.ReadDir("/proc/self/fd")
	n.must(err)
	timed := 0
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		name, _ := unix.Getsockname(fd)
		local, ok := name.(*unix.SockaddrInet4)
		if !ok || !strings.HasSuffix(n.url, (&net.TCPAddr{IP: local.Addr[:], Port: local.Port}).String()) {
			continue
		}
		if ms, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); ms > 0 && ms <= 10_000 {
			timed++
		}
	}
	if timed != 2 {
		t.Errorf("%d of the two streams' sockets have a timeout", timed)
	}
}
