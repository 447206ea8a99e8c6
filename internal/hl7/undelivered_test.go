package hl7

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
	d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{}}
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

// A power cut would otherwise bring back a settled message, which would then be sent after its patient's later ones.
func TestARemovalByAPersonOrAKilledBridgeIsSyncedBeforeItCounts(t *testing.T) {
	cursor := filepath.Join(t.TempDir(), "cursor")
	var synced []string
	original := syncFolder
	defer func() { syncFolder = original }()
	syncFolder = func(dir string) error {
		synced = append(synced, dir)
		return original(dir)
	}
	var u undelivered
	check(t, u.open(cursor))
	if !slices.Contains(synced, u.waitingDir) || !slices.Contains(synced, u.givenUpDir) {
		t.Errorf("a start syncs only %q", synced)
	}
	check(t, u.add("1-ann.hl7", anOrder))
	check(t, u.giveUp("1-ann.hl7"))
	_, err := u.scan()
	check(t, err)
	check(t, os.Remove(filepath.Join(u.givenUpDir, "1-ann.hl7")))
	synced = nil
	_, err = u.scan()
	if check(t, err); !slices.Contains(synced, u.givenUpDir) {
		t.Errorf("once a message is settled, only %q are synced", synced)
	}
}

func TestAConnectionThatTheListenerHasClosedCostsAMessageNoTry(t *testing.T) {
	var mu sync.Mutex
	var filed []string
	refusals := maxTries + 1 // of the order
	answerOnce := func(conn net.Conn) {
		defer conn.Close()
		r := bufio.NewReader(conn)
		if awaitFrame(r) != nil {
			return
		}
		text, _ := readFrame(r, nil)
		note, status := strings.TrimPrefix(string(text), anOrder), "AA"
		mu.Lock()
		if note == "order" && refusals > 0 {
			refusals--
			status = "AR"
		} else {
			filed = append(filed, note)
		}
		mu.Unlock()
		_ = writeFrame(conn, split(string(text)).ack(answer{status: status}))
	}
	dial := func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go answerOnce(theirs)
		return ours, nil
	}
	d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{}}
	defer d.listeners[0].hangUp()
	check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
	deliver := func(name, note string) {
		check(t, d.deliverByPatient(t.Context(), []outgoing{{name: name, text: anOrder + note}}))
	}
	deliver("1-bob.hl7", "other")
	deliver("2-ann.hl7", "order")
	deliver("3-ann.hl7", "cancel")
	for range 2 {
		deliver("4-bob.hl7", "other")
		check(t, d.retryWaiting(t.Context()))
	}
	mu.Lock()
	defer mu.Unlock()
	if want := []string{"other", "other", "other", "order", "cancel"}; !slices.Equal(filed, want) {
		t.Errorf("the listener has %q, want %q", filed, want)
	}
}

// The listener takes one message on a connection, and then refuses the next two connections. It hangs up on Ann's order, and accepts Bob's.
func TestARetryCountsOnlyIfItReachesTheListener(t *testing.T) {
	shut := 0
	dial := func(context.Context) (net.Conn, error) {
		if shut > 0 {
			shut--
			return nil, errors.New("refused")
		}
		shut = 2
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			r := bufio.NewReader(theirs)
			_ = awaitFrame(r)
			if text, _ := readFrame(r, nil); !strings.HasSuffix(string(text), "ann") {
				_ = writeFrame(theirs, split(string(text)).ack(answer{status: "AA"}))
			}
		}()
		return ours, nil
	}
	for patient, givenUp := range map[string]uint64{"ann": 1, "bob": 0} {
		d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{}}
		check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
		check(t, os.WriteFile(filepath.Join(d.undelivered.waitingDir, "1-"+patient+".hl7"), []byte(anOrder+patient), 0o600))
		for range 1 + maxTries {
			check(t, d.deliverByPatient(t.Context(), []outgoing{{name: "2-cat.hl7", text: anOrder + "cat"}}))
			check(t, d.retryWaiting(t.Context()))
		}
		d.listeners[0].hangUp()
		if lag := d.lag(); lag.GivenUp != givenUp || lag.Waiting != 0 {
			t.Errorf("with the order of %s, the lag is %+v", patient, lag)
		}
	}
}

// The listener keeps its first connection, and closes any other unread. Ann's order is waiting for a retry.
func TestARetryKeepsASoundConnection(t *testing.T) {
	dialled := false
	dial := func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		if dialled {
			return ours, theirs.Close()
		}
		dialled = true
		go func() {
			defer theirs.Close()
			for r := bufio.NewReader(theirs); awaitFrame(r) == nil; {
				text, _ := readFrame(r, nil)
				_ = writeFrame(theirs, split(string(text)).ack(answer{status: "AA"}))
			}
		}()
		return ours, nil
	}
	d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: dial}}, failures: map[string]failure{}}
	defer d.listeners[0].hangUp()
	check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
	check(t, os.WriteFile(filepath.Join(d.undelivered.waitingDir, "1-ann.hl7"), []byte(anOrder+"ann"), 0o600))
	check(t, d.deliverByPatient(t.Context(), []outgoing{{name: "2-cat.hl7", text: anOrder + "cat"}}))
	check(t, d.retryWaiting(t.Context()))
	if lag := d.lag(); lag.GivenUp != 0 || lag.Waiting != 0 {
		t.Errorf("the lag is %+v", lag)
	}
}
