package consumer

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestAShardWhoseEntriesAreDiscardedHoldsUpNoOther(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		config := Config{Name: "pharmacy", Shards: DefaultShards}
		w.refuse = func(e *client.Entry) error { return map[string]error{"ann": errNoRoute}[e.Key] }
		first := w.start(config)
		stuck := ledger.Position(w.length())
		w.order("ann", "bob")
		w.settled("ann")
		_ = first.stop()
		w.do(func() { w.discarded, w.refuse = stuck+1, nil })
		w.order("ann", "bob")
		later := ledger.Position(w.length() - 2)

		second := w.start(config)
		w.settled("ann")
		if status, err := inspect(t.Context(), second, config.Name); err != nil || status.Next != uint64(stuck) || second.stop() != nil {
			t.Fatalf("the status is %+v, %v", status, err)
		}
		config.Filter.Skip = []string{fmt.Sprint(stuck, "-discarded")}
		w.start(config)
		time.Sleep(time.Minute)
		w.do(func() {
			if w.got[later] != 1 {
				t.Errorf("Ann's later order came %d times", w.got[later])
			}
		})
	})
}

func TestAStopEndsTheDeliveriesThatHaveYetToSend(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.load(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var sent atomic.Int32
		connection := make(chan struct{}, 1)
		_ = run(ctx, &machine{world: w}, pharmacy, Each(func(ctx context.Context, lease Lease, _ *client.Entry) error {
			connection <- struct{}{}
			defer func() { <-connection }()
			if err := lease.Check(ctx); err != nil {
				return err
			}
			sent.Add(1)
			time.Sleep(5 * time.Second)
			return nil
		}))
		if sent.Load() != 1 {
			t.Errorf("%d entries were sent", sent.Load())
		}
	})
}
