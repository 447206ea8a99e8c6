package hl7

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A fussyListener refuses one note, and files the others.
type fussyListener struct {
	mu      sync.Mutex
	refused string
	filed   []string
}

func (l *fussyListener) dial(context.Context) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go func() {
		for r := bufio.NewReader(theirs); awaitFrame(r) == nil; {
			text, _ := readFrame(r, nil)
			note, status := strings.TrimPrefix(string(text), anOrder), "AE"
			l.mu.Lock()
			if note != l.refused {
				status = "AA"
				l.filed = append(l.filed, note)
			}
			l.mu.Unlock()
			_ = writeFrame(theirs, split(string(text)).ack(answer{status: status}))
		}
	}()
	return ours, nil
}

// hasAfterRetries lets many rounds of retries pass on a virtual clock.
func (l *fussyListener) hasAfterRetries(t *testing.T, want ...string) {
	t.Helper()
	time.Sleep(10 * DefaultRetryEvery)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(l.filed, want) {
		t.Fatalf("the listener has %q, want %q", l.filed, want)
	}
}

func (l *fussyListener) relent() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused = ""
}

// startDelivery delivers notes, each of its own patient, from position 5 on and with the default order.
func (l *fussyListener) startDelivery(t *testing.T, cursor string, notes ...string) {
	d := &delivery{
		Outbound: Outbound{Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: l.dial}}, cursorFile: new(volatileFile),
		failures: map[string]failure{}, queue: make(chan outgoing, len(notes)), rescanned: await.NewSignal(),
	}
	check(t, d.undelivered.open(cursor))
	d.readTo.Store(new(client.Landmark))
	for i, note := range notes {
		d.queue <- outgoing{position: ledger.Position(5 + i), name: fmt.Sprintf("%d-%s.hl7", 5+i, note), text: anOrder + note}
	}
	var running sync.WaitGroup
	running.Go(func() { _ = d.sendQueued(t.Context()) })
	running.Go(func() { _ = every(t.Context(), DefaultRetryEvery, d.retryWaiting) })
	t.Cleanup(func() {
		running.Wait()
		d.listeners[0].hangUp()
	})
}

// The folders are as --order patient or an earlier release left them.
func TestWhatWasLeftUndeliveredGoesFirstAndInTheLogsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursor := filepath.Join(t.TempDir(), "cursor")
		var u undelivered
		check(t, u.open(cursor))
		check(t, u.add("1-ann.hl7", anOrder+"given up"))
		check(t, u.giveUp("1-ann.hl7"))
		check(t, u.add("2-bob.hl7", byteOrderMark+strings.ReplaceAll(anOrder, "\r", "\r\n")+"edited"))
		check(t, u.add("3-cy.hl7", anOrder+"waiting"))
		l := &fussyListener{refused: "edited"}
		l.startDelivery(t, cursor, "new")
		l.hasAfterRetries(t)
		check(t, os.Remove(filepath.Join(u.givenUpDir, "1-ann.hl7")))
		l.hasAfterRetries(t)
		l.relent()
		l.hasAfterRetries(t, "edited", "waiting", "new")
	})
}

func TestNoMessagePassesARefusedOne(t *testing.T) {
	for _, mended := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cursor := filepath.Join(t.TempDir(), "cursor")
			l := &fussyListener{refused: "ann"}
			l.startDelivery(t, cursor, "ann", "bob", "cy")
			l.hasAfterRetries(t)
			if mended {
				l.relent()
				l.hasAfterRetries(t, "ann", "bob", "cy")
				return
			}
			check(t, os.Remove(cursor+".waiting/5-ann.hl7"))
			l.hasAfterRetries(t, "bob", "cy")
		})
	}
}
