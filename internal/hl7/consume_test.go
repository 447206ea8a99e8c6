package hl7

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/consumer"
	"example.com/kestrel/ledger"
)

// dialLocked reaches a listener that gives no answer for a locked record.
func dialLocked(context.Context) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go func() {
		for r := bufio.NewReader(theirs); awaitFrame(r) == nil; {
			if text, _ := readFrame(r, nil); !strings.HasSuffix(string(text), "locked") {
				_ = writeFrame(theirs, split(string(text)).ack(answer{status: "AA"}))
			}
		}
	}()
	return ours, nil
}

func TestTheRetryOfAnUnansweredMessageHoldsUpNoOtherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &consumption{delivery: delivery{Outbound: Outbound{Dial: dialLocked, ByPatient: true}}, idle: make(chan *listenerConn, 1)}
		c.idle <- &listenerConn{dial: dialLocked}
		send := func(position ledger.Position, record string) error {
			return c.sendInTurn(t.Context(), position, anOrder+record, context.Cause)
		}
		if send(1, "locked") == nil {
			t.Fatal("silence passed for an answer")
		}
		retried := make(chan error)
		for range 2 {
			go func() { retried <- send(1, "locked") }()
			synctest.Wait()
			began := time.Now()
			check(t, send(2, "sound"))
			if waited := time.Since(began); waited > 0 {
				t.Errorf("another shard waited %v", waited)
			}
			if <-retried == nil {
				t.Fatal("silence passed for an answer")
			}
		}
		(<-c.idle).hangUp()
	})
}

func TestNoMarkCoversASkippedMessage(t *testing.T) {
	c, x := &consumption{delivery: delivery{Outbound: Outbound{Annotate: true}}, skipped: []string{"1-9f86d081884c7d65"}}, new(fakeIndex)
	markOfNext := func() string {
		return piece(split(c.textOf(consumer.Lease{}, x.add("south", anOrder))).segments("ZKR")[0], "|", 2)
	}
	x.wants(t, anOrder+"ZKC|"+markOfNext(), "append since 1")
	x.add("south", anOrder)
	x.wants(t, anOrder+"ZKC|"+markOfNext(), "AE ZKW|0|1|south")
}

func TestRetriesOfUnansweredMessagesMakeWayForANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &delivery{
			Outbound:  Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)},
			listeners: []listenerConn{{dial: dialLocked}}, failures: map[string]failure{},
		}
		defer d.listeners[0].hangUp()
		path := filepath.Join(t.TempDir(), "cursor")
		var err error
		d.cursorFile, err = d.cursor.create(path)
		check(t, err)
		d.trail, err = openTrail(path)
		check(t, errors.Join(err, d.undelivered.open(path)))
		defer func() { check(t, errors.Join(d.cursorFile.Close(), d.trail.close())) }()
		deliver := func(name, record string) {
			check(t, d.deliverAndSave(t.Context(), []outgoing{{name: name + ".hl7", text: anOrder + record}}))
		}
		for i := range 5 {
			deliver(fmt.Sprintf("%d-patient%[1]d", i), "locked")
		}
		retried := make(chan error)
		go func() { retried <- d.retryWaiting(t.Context()) }()
		synctest.Wait()
		began := time.Now()
		deliver("9-cy", "sound")
		if waited := time.Since(began); waited > 5*time.Second {
			t.Errorf("another patient waited %v", waited)
		}
		check(t, <-retried)
		if lag := d.lag(); lag.Waiting != 5 || lag.Delivered != 1 {
			t.Errorf("the lag is %+v", lag)
		}
	})
}
