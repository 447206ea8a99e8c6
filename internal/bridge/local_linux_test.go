package bridge

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dial(t *testing.T, listener net.Listener) *net.TCPConn {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func TestOnLoopbackOnlyTheNamedUsersAreServed(t *testing.T) {
	for uid, want := range map[int]string{os.Geteuid(): "served", os.Geteuid() + 1: ""} {
		listener, err := OnlyForUsers(listen(t), []int{uid}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		caller := dial(t, listener)
		_ = caller.CloseWrite() // as a sender may, before the bridge has taken its connection
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.WriteString(conn, "served")
				_ = conn.Close()
			}
		}()
		if got, _ := io.ReadAll(caller); string(got) != want {
			t.Errorf("a listener for user %d answers user %d with %q", uid, os.Geteuid(), got)
		}
	}
}

// The kernel gives such a socket as root's.
func TestACallerThatHasClosedItsSocketIsNobody(t *testing.T) {
	listener := listen(t)
	caller := dial(t, listener)
	bound, peer := addrPort(caller.LocalAddr()), addrPort(caller.RemoteAddr())
	if uid, err := socketOwner(bound, peer); err != nil || uid != os.Geteuid() {
		t.Errorf("the open socket is of user %d: %v", uid, err)
	}
	_ = caller.Close()
	if uid, err := socketOwner(bound, peer); !errors.Is(err, errNoOwner) {
		t.Errorf("the closed socket is of user %d: %v", uid, err)
	}
	if uid, err := socketOwner(addrPort(listen(t).Addr()), peer); !errors.Is(err, errNoOwner) {
		t.Errorf("a listener passes for a caller, of user %d: %v", uid, err)
	}
}
