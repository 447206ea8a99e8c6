package hl7

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"example.com/kestrel/internal/enrol"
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
	cancellation := strings.Replace(anOrder, "|17|", "|18|", 1) + "ORC|CA|1\r"
	for _, frame := range []string{anOrder, batchHeader + anOrder + "BTS|1\r"} {
		ours, theirs := net.Pipe()
		go s.converse(t.Context(), theirs, new(senderConn))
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

// A pipeListener takes connections that need no socket.
type pipeListener struct {
	net.Listener
	ctx   context.Context
	conns chan net.Conn
}

func (l pipeListener) Close() error { return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) dial() net.Conn {
	ours, theirs := net.Pipe()
	l.conns <- theirs
	return ours
}

func TestSilentStrangersKeepNoSenderOut(t *testing.T) {
	authority, err := enrol.NewAuthority("engine", enrol.NewKey())
	check(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{authority.Root.Raw}, PrivateKey: authority.PrivateKey}}, SessionTicketsDisabled: true}
	listener := pipeListener{ctx: t.Context(), conns: make(chan net.Conn)}
	in := Inbound{Metrics: NewMetrics(), Logger: slog.New(slog.DiscardHandler)}
	go func() { _ = in.Serve(t.Context(), tls.NewListener(listener, config)) }()
	for range maxConnections + 1 {
		listener.dial()
	}
	sender := tls.Client(listener.dial(), &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // the bridge is not in question
	if ack, err := ask(sender, "not HL7\r"); !strings.Contains(ack, "\rMSA|AE|") {
		t.Errorf("the sender got %q, %v", ack, err)
	}
}

// A stalledConn gives some text, and then runs out of time.
type stalledConn struct {
	net.Conn
	text io.Reader
}

func (c stalledConn) Read(p []byte) (int, error) { return c.text.Read(p) }

// It may be a resend of a message that is in the log.
func TestAFrameThatStallsIsToBeSentAgain(t *testing.T) {
	s := &server{Inbound: Inbound{Metrics: NewMetrics(), Logger: slog.New(slog.DiscardHandler)}}
	ours, theirs := net.Pipe()
	defer ours.Close()
	go s.converse(t.Context(), stalledConn{theirs, io.MultiReader(strings.NewReader("\x0b"+anOrder), iotest.ErrReader(os.ErrDeadlineExceeded))}, new(senderConn))
	if ack, err := readFrame(bufio.NewReader(ours), nil); !strings.Contains(string(ack), "\rMSA|AR|17|") {
		t.Errorf("it is answered %q, %v", ack, err)
	}
}
