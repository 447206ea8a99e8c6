package hl7

import (
	"bufio"
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

type connFrom struct {
	net.Conn
	host string
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host), Port: 1} }

func TestASenderThatLeaksConnectionsShutsNoOneOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged bytes.Buffer
		s := &server{Inbound: Inbound{Logger: slog.New(slog.NewTextHandler(&logged, nil)), Metrics: NewMetrics()}}
		s.senders, s.crowded = newSenders(4), rate.Sometimes{Interval: time.Second}
		connect := func(host string) net.Conn {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				s.serveSender(t.Context(), connFrom{far, host})
			}()
			time.Sleep(2 * time.Second)
			synctest.Wait()
			return near
		}
		served := func(conn net.Conn) bool {
			return writeFrame(conn, "not HL7") == nil && awaitFrame(bufio.NewReader(conn)) == nil
		}
		const ward, leaky, lab = "192.0.2.1", "192.0.2.2", "192.0.2.3"
		quiet, midFrame, oldest, newest := connect(ward), connect(leaky), connect(leaky), connect(leaky)
		if _, err := midFrame.Write([]byte("\x0bMSH")); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if !served(connect(lab)) || !served(quiet) || !served(newest) || served(oldest) {
			t.Error("the wrong connection made way")
		}
		if _, err := newest.Write([]byte("\x0bMSH")); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if served(connect(leaky)) || !served(quiet) {
			t.Error("the busiest sender took a quiet one's connection")
		}
		if got := strings.Count(logged.String(), "host="+leaky); got != 2 {
			t.Errorf("the log names the sender %d times:\n%s", got, &logged)
		}
		if got := sumOf(t, s.Metrics.registry, "kestrel_hl7_connections_closed_total"); got != 2 {
			t.Errorf("the metric is %v", got)
		}
	})
}

func sumOf(t *testing.T, metrics prometheus.Gatherer, name string) (sum float64) {
	families, err := metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name {
			for _, m := range family.GetMetric() {
				sum += m.GetCounter().GetValue()
			}
		}
	}
	return sum
}
