package mllp

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACancellationWaitsBehindAnOrderThatIsGivenUp(t *testing.T) {
	var mu sync.Mutex
	var filed []string
	locked := true // the record of the order's patient
	converse := func(conn net.Conn) {
		for r := bufio.NewReader(conn); awaitFrame(r) == nil; {
			text, _ := readFrame(r, nil)
			note, status := strings.TrimPrefix(string(text), anOrder), "AE"
			mu.Lock()
			if note != "order" || !locked {
				status = "AA"
				filed = append(filed, note)
			}
			mu.Unlock()
			_ = writeFrame(conn, split(string(text)).ack(answer{status: status}))
		}
	}
	dial := func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go converse(theirs)
		return ours, nil
	}
	d := &delivery{Outbound: Outbound{Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{}}
	defer d.listeners[0].hangUp()
	check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
	deliver := func(name, note string) {
		check(t, d.deliverByPatient(t.Context(), []outgoing{{name: name, text: anOrder + note}}))
		check(t, d.retryWaiting(t.Context()))
	}
	deliver("1-ann.hl7", "order")
	deliver("2-ann.hl7", "cancel")
	for range maxTries {
		deliver("3-bob.hl7", "other")
	}
	deliver("4-ann.hl7", "later")
	if lag := d.lag(); lag.GivenUp != 1 || lag.Waiting != 2 || d.undelivered.retrying.Load() != 0 {
		t.Errorf("once the order is given up, the lag is %+v", lag)
	}

	mu.Lock()
	locked = false
	mu.Unlock()
	check(t, os.Rename(filepath.Join(d.undelivered.givenUpDir, "1-ann.hl7"), filepath.Join(d.undelivered.waitingDir, "1-ann.hl7")))
	check(t, d.retryWaiting(t.Context()))
	mu.Lock()
	defer mu.Unlock()
	if want := []string{"other", "other", "other", "order", "cancel", "later"}; !slices.Equal(filed, want) {
		t.Errorf("the listener has %q, want %q", filed, want)
	}
}

// The listener refuses one order until it has accepted something else.
func TestKnownBugOtherPatientsPassARefusedMessage(t *testing.T) {
	filed := make(chan string, 2)
	converse := func(conn net.Conn) {
		for r := bufio.NewReader(conn); awaitFrame(r) == nil; {
			text, _ := readFrame(r, nil)
			note, status := strings.TrimPrefix(string(text), anOrder), "AE"
			if note != "first" || len(filed) > 0 {
				status = "AA"
				filed <- note
			}
			_ = writeFrame(conn, split(string(text)).ack(answer{status: status}))
		}
	}
	dial := func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go converse(theirs)
		return ours, nil
	}
	d := &delivery{Outbound: Outbound{Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{}}
	defer d.listeners[0].hangUp()
	check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
	check(t, d.deliverByPatient(t.Context(), []outgoing{{name: "1-ann.hl7", text: anOrder + "first"}}))
	check(t, d.deliverByPatient(t.Context(), []outgoing{{name: "2-bob.hl7", text: anOrder + "second"}}))
	check(t, d.retryWaiting(t.Context()))
	var broken error
	if len(filed) == 2 && <-filed == "second" {
		broken = errors.New("the listener got the messages out of the log's order")
	}
	knownbug.Expect(t, broken, "out of the log's order")
}
