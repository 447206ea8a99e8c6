package hl7

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// A slowFile does something else before each sync.
type slowFile struct {
	volatileFile
	meanwhile func()
}

func (f *slowFile) Sync() error {
	f.meanwhile()
	return f.volatileFile.Sync()
}

// A crash repeats each message that the listener has, and that the disk does not yet show as delivered.
func TestNoRetryBeginsWhileTheCursorIsBeingSaved(t *testing.T) {
	var filed atomic.Int64
	converse := func(conn net.Conn) {
		for r := bufio.NewReader(conn); awaitFrame(r) == nil; {
			text, _ := readFrame(r, nil)
			filed.Add(1)
			_ = writeFrame(conn, split(string(text)).ack(answer{status: "AA"}))
		}
	}
	dial := func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go converse(theirs)
		return ours, nil
	}
	file := new(slowFile)
	d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, cursorFile: file}
	defer d.listeners[0].hangUp()
	check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
	check(t, d.undelivered.add("0-bob.hl7", anOrder))
	retried := make(chan error, 1)
	file.meanwhile = func() {
		go func() { retried <- d.retryWaiting(t.Context()) }()
		time.Sleep(500 * time.Millisecond)
		if n := filed.Load(); n != 1 {
			t.Errorf("a crash would repeat %d messages", n)
		}
	}
	check(t, d.sendGroup(t.Context(), []outgoing{{position: 1, name: "1-ann.hl7", text: anOrder}}))
	check(t, <-retried)
}
