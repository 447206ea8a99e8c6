package client

import (
	"context"
	"net"
	"testing"
	"time"

	"go.uber.org/goleak"
)

// A lookup whose answer was lost used to outlive the client by the resolver's timeout.
func TestALookupEndsWithItsLink(t *testing.T) {
	silent, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		_, _, _ = silent.ReadFrom(make([]byte, 512))
		cancel()
	}()
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dialNameServer(ctx, network, silent.LocalAddr().String())
	}}
	if _, err := resolver.LookupIPAddr(ctx, "n1.invalid."); err == nil {
		t.Error("a silent server gave an address")
	}
}
