package main

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// BenchmarkBridge sends messages of 1 KB through one bridge to seven acceptors. Each connection waits for each ACK.
func BenchmarkBridge(b *testing.B) {
	const connections = 500
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for _, perPatient := range []int{1, 10} {
		b.Run(fmt.Sprintf("per-patient=%d", perPatient), func(b *testing.B) {
			c, err := scratch.Start(b.Context(), dev.Options{Acceptors: 7})
			must(err)
			defer func() { must(c.Remove()) }()
			profile, err := client.LoadProfile(c.ProfilePath())
			must(err)
			log, err := client.Dial(b.Context(), profile, client.Options{})
			must(err)
			defer func() { _ = log.Close() }()
			listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", anyLoopbackPort)
			must(err)
			in := hl7.Inbound{Client: log, Authority: "NHS", ResendWindow: hl7.DefaultResendWindow, Metrics: hl7.NewMetrics(), Logger: slog.Default()}
			go func() { _ = in.Serve(b.Context(), listener) }()
			var sent atomic.Int64
			var senders sync.WaitGroup
			b.ResetTimer()
			for sender := range connections {
				conn, err := new(net.Dialer).DialContext(b.Context(), "tcp", listener.Addr().String())
				must(err)
				senders.Go(func() {
					defer func() { _ = conn.Close() }()
					for r, i := bufio.NewReader(conn), 0; sent.Add(1) <= int64(b.N); i++ {
						message := hl7Message("RDE^O11", fmt.Sprint(sender, "-", i), strconv.Itoa(i/perPatient*connections+sender), "NTE|"+strings.Repeat("x", 800))
						_, _ = fmt.Fprintf(conn, "\x0b%s\x1c\r", message)
						if ack, err := r.ReadString(0x1c); !strings.Contains(ack, "|appended at") {
							b.Errorf("the answer is %q, %v", ack, err)
							return
						}
					}
				})
			}
			senders.Wait()
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
		})
	}
}

// BenchmarkDelivery delivers messages of 1 KB to a listener that answers at once, and to one that takes time over each.
func BenchmarkDelivery(b *testing.B) {
	for _, takes := range []time.Duration{0, 2 * time.Millisecond} {
		for _, connections := range []int{1, hl7.MaxDeliveryConnections} {
			b.Run(fmt.Sprintf("listener=%v/connections=%d", takes, connections), func(b *testing.B) { benchmarkDelivery(b, takes, connections) })
		}
	}
}

func benchmarkDelivery(b *testing.B, takes time.Duration, connections int) {
	const patients = 1000
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	c, err := scratch.Start(b.Context(), dev.Options{Acceptors: 3})
	must(err)
	defer func() { must(c.Remove()) }()
	profile, err := client.LoadProfile(c.ProfilePath())
	must(err)
	log, err := client.Dial(b.Context(), profile, client.Options{})
	must(err)
	defer func() { _ = log.Close() }()
	writer, err := log.NewWriter(b.Context())
	must(err)
	message := []byte(hl7Message("RDE^O11", "m", "ann", "NTE|"+strings.Repeat("x", 800)))
	for i := range b.N {
		err := writer.Send(b.Context(), strconv.Itoa(i%patients), message, func(*ledger.Receipt, error) {})
		must(err)
	}
	_, err = writer.Append(b.Context(), "ann", message)
	must(err)
	ctx, stop := context.WithCancel(b.Context())
	var got atomic.Int64
	address := listen(b, func(string) string {
		time.Sleep(takes)
		if got.Add(1) > int64(b.N) {
			stop()
		}
		return "AA"
	})
	out := hl7.Outbound{
		Client: log, CursorFile: filepath.Join(b.TempDir(), "cursor"), RetryEvery: hl7.DefaultRetryEvery, Connections: connections, ByPatient: connections > 1,
		Dial:  func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) },
		OnLag: func(hl7.Lag) {}, Metrics: hl7.NewMetrics(), Logger: slog.Default(),
	}
	b.ResetTimer()
	must(out.Run(ctx))
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}
