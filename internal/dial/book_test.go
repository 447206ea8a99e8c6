package dial

import (
	"context"
	"net"
	"testing"
	"time"

	"go.uber.org/goleak"
)

// A lookup whose answer was lost used to outlive its client by the resolver's timeout.
func TestALookupEndsWithItsDialer(t *testing.T) {
	silent, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	defer goleak.VerifyNone(t)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		_, _, _ = silent.ReadFrom(make([]byte, 512))
		cancel()
	}()
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dialNameServer(ctx, network, silent.LocalAddr().String())
	}}
	if _, err := (Dialer{Life: ctx, book: newBook(resolver.LookupHost)}).Dial(ctx, "n1.invalid.:7400"); err == nil {
		t.Error("a silent server gave an address")
	}
}
