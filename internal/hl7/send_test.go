package hl7

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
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

// A volatileFile loses what is not synced.
type volatileFile struct {
	syncedFile
	written, durable []byte
}

func (f *volatileFile) WriteAt(data []byte, _ int64) (int, error) {
	f.written = data
	return len(data), nil
}

func (f *volatileFile) Sync() error {
	f.durable = f.written
	return nil
}

func TestAPowerLossRepeatsAtMostOneMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listening sync.WaitGroup
		defer listening.Wait()
		dial := func(context.Context) (net.Conn, error) {
			ours, theirs := net.Pipe()
			listening.Go(func() { acceptSlowly(theirs) })
			return ours, nil
		}
		file := new(volatileFile)
		d := &delivery{Outbound: Outbound{Logger: slog.Default()}, listeners: []listenerConn{{dial: dial}}, cursorFile: file}
		defer d.listeners[0].hangUp()
		for position := range ledger.Position(3) {
			if err := d.sendGroup(t.Context(), []outgoing{{position: position, name: fmt.Sprint(position, "-a"), text: anOrder}}); err != nil {
				t.Fatal(err)
			}
			var saved cursor
			if err := json.Unmarshal(file.durable, &saved); err != nil || saved.Next != position+1 {
				t.Fatalf("after message %d, a power loss would leave the cursor at %d: %v", position, saved.Next, err)
			}
		}
	})
}

func acceptSlowly(conn net.Conn) {
	r := bufio.NewReader(conn)
	for awaitFrame(r) == nil {
		text, _ := readFrame(r, nil)
		time.Sleep(time.Second)
		_ = writeFrame(conn, split(string(text)).ack(answer{status: "AA"}))
	}
}

// Entries that were passed over may be discarded, and a cursor that is left among them would stop the next bridge.
func TestTheCursorIsSavedOverTheLastEntriesThatWerePassedOver(t *testing.T) {
	for _, then := range []string{"the log is quiet", "the listener is away", "the bridge is stopped"} {
		synctest.Test(t, func(t *testing.T) {
			dial := func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }
			file := new(volatileFile)
			d := &delivery{
				Outbound: Outbound{Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, cursorFile: file,
				queue: make(chan outgoing, 1), read: await.NewSignal(), savedAt: time.Now(),
			}
			passed := client.Landmark{Next: 2}
			d.readTo.Store(&passed)
			if then == "the listener is away" {
				d.queue <- outgoing{position: 2, name: "2-a", text: anOrder, before: passed}
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go func() { _ = d.sendQueued(ctx) }()
			synctest.Wait()
			if then == "the bridge is stopped" {
				stop()
			} else {
				time.Sleep(passEvery)
			}
			synctest.Wait()
			var saved cursor
			if err := json.Unmarshal(file.durable, &saved); err != nil || saved.Next != passed.Next {
				t.Errorf("when %s, the cursor is left at %d: %v", then, saved.Next, err)
			}
		})
	}
}
