package hl7

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"

	"example.com/kestrel/consumer"
	"example.com/kestrel/ledger"
)

func TestABridgeWithNoShardHangsUp(t *testing.T) {
	conn, _ := net.Pipe()
	listener := &listenerConn{conn: conn}
	c := &consumption{idle: make(chan *listenerConn, 1)}
	c.idle <- listener
	first, _ := c.open(t.Context(), consumer.Lease{})
	last, _ := c.open(t.Context(), consumer.Lease{})
	first.Close()
	kept := listener.conn != nil
	last.Close()
	if !kept || listener.conn != nil {
		t.Errorf("the connection is kept with one shard: %v, and with none: %v", kept, listener.conn != nil)
	}
}

func TestARaisedCursorKnowsWhereItsFilterBegan(t *testing.T) {
	for passed := range ledger.Position(2) {
		c := cursor{Next: 3, From: 3, Began: 3}
		c.goOnWith("narrow", false)
		c.Next = 9
		c.goOnWith("narrow", false)
		c.Next += passed
		var saved cursor
		check(t, json.Unmarshal(c.encode(), &saved))
		if err := saved.checkFilter("wide"); !strings.Contains(fmt.Sprint(err), `"next_position" to 3 `) {
			t.Errorf("the advice is: %v", err)
		}
		saved.Next = 3
		check(t, saved.checkFilter("wide"))
	}
}

func TestACursorThatPassedOverFHIRSaysSo(t *testing.T) {
	c := cursor{Next: 3}
	check(t, c.chooseFHIR(true))
	c.Next = 9
	check(t, c.chooseFHIR(true))
	if err := c.chooseFHIR(false); !strings.Contains(fmt.Sprint(err), `"next_position" to 3 `) {
		t.Errorf("the advice is: %v", err)
	}
	c.Next = 3
	check(t, c.chooseFHIR(false))
}

func TestWithoutFHIRFreesAFeedFromAWaitingNotice(t *testing.T) {
	d := &delivery{Outbound: Outbound{WithoutFHIR: true}, cursor: cursor{Next: 5}, cursorFile: new(volatileFile)}
	check(t, d.cursor.chooseFHIR(true))
	check(t, d.undelivered.open(t.TempDir()+"/cursor"))
	check(t, d.undelivered.add("1-ann.hl7", noticeOf(Outbound{}, aCancellation)))
	check(t, d.retryWaiting(t.Context()))
	if !d.noneUndelivered() {
		t.Error("the notice still waits")
	}
	if err := d.cursor.chooseFHIR(false); err == nil || !strings.Contains(err.Error(), `"next_position" to 1 `) || d.savedAt.IsZero() {
		t.Errorf("no saved cursor leads back to the notice: %v", err)
	}
}
