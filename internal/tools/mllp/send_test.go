package mllp

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The listener takes a second over each message, on a virtual clock.
func TestPatientsAreDeliveredAtOnceAndEachInTurn(t *testing.T) {
	for _, c := range []struct {
		patients string
		takes    time.Duration
	}{{"abcd", time.Second}, {"abcdefgh", 2 * time.Second}, {"aaab", 3 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			var listening sync.WaitGroup
			defer listening.Wait()
			dial := func(context.Context) (net.Conn, error) {
				ours, theirs := net.Pipe()
				listening.Go(func() { acceptSlowly(theirs) })
				return ours, nil
			}
			d := &delivery{Outbound: Outbound{Logger: slog.Default()}, listeners: make([]listenerConn, 4)}
			for i := range d.listeners {
				d.listeners[i].dial = dial
				defer d.listeners[i].hangUp()
			}
			var group []outgoing
			for i, patient := range c.patients {
				group = append(group, outgoing{name: fmt.Sprintf("%d-%c", i, patient), text: anOrder})
			}
			began := time.Now()
			err := d.deliverByPatient(t.Context(), group)
			if err != nil || time.Since(began) != c.takes || d.delivered.Load() != uint64(len(group)) {
				t.Errorf("%s: %d delivered in %v, want all in %v: %v", c.patients, d.delivered.Load(), time.Since(began), c.takes, err)
			}
		})
	}
}

func acceptSlowly(conn net.Conn) {
	r := bufio.NewReader(conn)
	for awaitFrame(r) == nil {
		text, _ := readFrame(r, nil)
		time.Sleep(time.Second)
		_ = writeFrame(conn, split(string(text)).ack(answer{status: "AA"}))
	}
}
