package main

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/ledger"
)

// It shows the pause on real nodes. It is off because on starved cores a lookup and an append can outlast the pause: turn it on
// after changing packer.Turns, on a quiet machine. See journal/bugs/hl7/bug-flood-kept-orders-out.md.
var floodKey = flag.Bool("flood-key", false, "time orders while their patient's key is flooded")

// flood has a hospital's client append to a key without a break, until the test ends. It returns once that has begun.
func (c cluster) flood(hospital, key string) {
	ctx, stop := context.WithCancel(deadline(c.t))
	flooder, err := c.dialAs(hospital).NewWriter(ctx)
	var flooding sync.WaitGroup
	c.t.Cleanup(func() { stop(); flooding.Wait() })
	check(c.t, err)
	landed := make(chan struct{})
	land := sync.OnceFunc(func() { close(landed) })
	window := semaphore.NewWeighted(1024) // so that a busy machine builds no backlog
	answered := func(*ledger.Receipt, error) {
		land()
		window.Release(1)
	}
	flooding.Go(func() {
		defer land()
		for window.Acquire(ctx, 1) == nil && flooder.Send(ctx, key, []byte("x"), answered) == nil {
			time.Sleep(100 * time.Microsecond)
		}
	})
	<-landed
}

func TestAFloodOfOnePatientsKeyKeepsNoOrderOut(t *testing.T) {
	if !*floodKey {
		t.Skip("needs -flood-key")
	}
	c := startCluster(t, 3, 0)
	south, err := c.ProfileFor("hospital-02")
	check(t, err)
	b := c.inbound(south)
	for _, hospital := range []string{"hospital-01", "hospital-01", "hospital-03", "hospital-03"} { // one alone leaves gaps over loopback
		c.flood(hospital, "SECRET-ann")
	}
	for i := range 5 {
		order, began := hl7Message("RDE^O11", fmt.Sprint("m", i), "ann"), time.Now()
		ack := b.send(order)
		t.Logf("answered after %v", time.Since(began))
		wantAck(t, ack, "|appended")
		_, place, _ := strings.Cut(ack, "\rZKR")
		b.answers(order, "|already", place)
	}
}
