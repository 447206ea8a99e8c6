package packstream

import (
	"net"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
)

func TestTheKernelGivesTheRoundTripOfALeasedSocket(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	leased := new(enrol.Lease).Guard(conn, func() error { return nil })
	if got, want := leastRoundTrip(leased), leastRoundTrip(conn); got != want {
		t.Errorf("the round trip is %v through the lease, and %v without it", got, want)
	}
}

func TestTheKernelCountsWhatAPeerHasNotTaken(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	leased := new(enrol.Lease).Guard(conn, func() error { return nil })
	if bytes := unacknowledged(leased); bytes != 0 {
		t.Errorf("%d bytes wait on a new connection", bytes)
	}
	go conn.Write(make([]byte, 64<<20)) //nolint:errcheck // nobody reads, so it ends when the connection is closed
	for unacknowledged(leased) < 64<<10 {
		time.Sleep(time.Millisecond)
	}
}
