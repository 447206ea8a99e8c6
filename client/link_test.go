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
	// The operator of TestMain's cluster may connect to another node at any moment. No lookup uses HTTP, and TestMain looks for those goroutines.
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent(),
		goleak.IgnoreAnyFunction("example.com/kestrel/internal/kept.(*Folder).run"), // the operator's, which may start after this test has
		goleak.IgnoreAnyFunction("net/http.(*Transport).dialConnFor"),
		goleak.IgnoreAnyFunction("net/http.(*http2ClientConn).readLoop"),
		goleak.IgnoreAnyFunction("net/http.(*http2clientStream).doRequest"))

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
