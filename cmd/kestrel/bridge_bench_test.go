package main

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/dev"
	"example.com/kestrel/internal/tools/mllp"
	"example.com/kestrel/internal/tools/scratch"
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
			in := mllp.Inbound{Client: log, Authority: "NHS", ResendWindow: mllp.DefaultResendWindow, Logger: slog.Default()}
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
						message := hl7("RDE^O11", fmt.Sprint(sender, "-", i), strconv.Itoa(i/perPatient*connections+sender), "NTE|"+strings.Repeat("x", 800))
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
