package hl7

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowMessageGetsItsWholeTimeOnABusyFeed(t *testing.T) {
	const takes = 20 * time.Second
	dial := func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			for r := bufio.NewReader(theirs); awaitFrame(r) == nil; {
				text, _ := readFrame(r, nil)
				time.Sleep(takes)
				_ = writeFrame(theirs, split(string(text)).ack(answer{status: "AA"}))
			}
		}()
		return ours, nil
	}
	for _, othersTaken := range []uint64{0, 1} { // between two retries
		synctest.Test(t, func(t *testing.T) {
			d := &delivery{
				Outbound:  Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)},
				listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{"1-ann.hl7": {silent: true}},
			}
			check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
			check(t, d.undelivered.add("1-ann.hl7", anOrder))
			d.newWaits.Store(true)
			for range maxTries {
				d.delivered.Add(othersTaken)
				check(t, d.retryWaiting(t.Context()))
			}
			if !d.noneUndelivered() {
				t.Errorf("with %d others taken between its retries, the lag is %+v", othersTaken, d.lag())
			}
			d.listeners[0].hangUp()
			time.Sleep(takes)
		})
	}
}
