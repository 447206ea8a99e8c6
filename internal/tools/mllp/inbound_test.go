package mllp

import (
	"bufio"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"
)

// ask sends a frame, and returns the answer.
func ask(conn net.Conn, text string) (string, error) {
	if err := writeFrame(conn, text); err != nil {
		return "", err
	}
	reply, err := readFrame(bufio.NewReader(conn), nil)
	return string(reply), err
}

// No slot of this bridge can be locked, so it settles no order.
func TestNothingOvertakesAMessageThatGotAR(t *testing.T) {
	s := &server{Inbound: Inbound{Timeout: time.Nanosecond, Metrics: NewMetrics(), Logger: slog.New(slog.DiscardHandler)}, seed: maphash.MakeSeed()}
	cancellation := strings.Replace(anOrder, "|17|", "|18|", 1) + "ORC|CA\r"
	for _, frame := range []string{anOrder, batchHeader + anOrder + "BTS|1\r"} {
		ours, theirs := net.Pipe()
		go s.converse(t.Context(), theirs)
		for range 2 { // a resend is tried
			if ack, err := ask(ours, frame); !strings.Contains(ack, "\rMSA|AR|17|") {
				t.Fatalf("the order is answered %q, %v", ack, err)
			}
		}
		if ack, err := ask(ours, cancellation); !errors.Is(err, io.EOF) {
			t.Errorf("the cancellation was tried before its order was settled: %q, %v", ack, err)
		}
	}
}
