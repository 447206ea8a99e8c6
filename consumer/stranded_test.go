package consumer

import (
	"context"
	"fmt"
	"strings"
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
		config.Filter.Skip = []string{fmt.Sprintf(settledID, 0, stuck+1)}
		w.start(config)
		time.Sleep(time.Minute)
		w.do(func() {
			if w.got[later] != 1 {
				t.Errorf("Ann's later order came %d times", w.got[later])
			}
		})
	})
}

func TestASkipPassesOnlyWhatWasSettled(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.refuse = func(*client.Entry) error { return errNoRoute }
		w.order("ann", "ann", "ann")
		config := Config{Name: "pharmacy", Shards: 1}
		_ = w.start(config).stop()
		w.do(func() { w.discarded, w.refuse = 1, nil })
		wantAdvice := func(advice string) {
			t.Helper()
			instance := w.start(config)
			time.Sleep(time.Minute)
			if err := instance.stop(); err == nil || !strings.Contains(err.Error(), advice) {
				t.Fatalf("the instance ended in %v, want the advice %q", err, advice)
			}
		}
		wantAdvice("--skip era0-before-1-discarded")
		w.do(func() { w.discarded = 2 })
		config.Filter.Skip = []string{"0-discarded", "era0-before-1-discarded", "era1-before-1000-discarded"}
		wantAdvice("--skip era0-before-2-discarded")
		config.Filter.Skip = []string{"era0-before-1000-discarded"}
		if leases := w.leasesOf(config); len(leases) != 1 || leases[2].From != 2 {
			t.Errorf("want the entry that is left, with a lease from there on; got %+v", leases)
		}
	})
}

func TestNoLeaseCoversWhatWaitedBehindADiscardedEntry(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.leaveWaiting(5 * time.Second)
		w.discarded = 100
		position := ledger.Position(w.length())
		w.order("bad")
		config := pharmacy
		config.Filter.Skip = []string{"0-discarded"}
		if from := w.leasesOf(config)[position].From; from < w.discarded {
			t.Errorf("the key's new order has a lease from %d", from)
		}
	})
}

func TestADiscardedEntryStillWaitsAfterARestart(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.leaveWaiting(5 * time.Second)
		w.discarded = 100
		var last Lag
		config := pharmacy
		config.OnLag = func(lag Lag) { last = lag }
		if w.leasesOf(config); last.Waiting == 0 || last.Seconds < 50 {
			t.Errorf("after a minute the lag is %+v", last)
		}
	})
}

func TestARecordThatNamesNoKindOfKeyCanBePresumedScoped(t *testing.T) {
	for presume, want := range map[bool]ledger.Position{false: 0, true: 2} {
		story(t, func(t *testing.T, w *world) {
			w.add("south", "ann", []byte("passed over"))
			w.add("south", "ann", []byte("passed over"))
			config := Config{Name: "pharmacy", PresumeScoped: presume}
			old := record{Revision: 1, Filter: config.Filter.hash(), Shards: []Shard{{Next: 2}}}
			w.add("north", recordKey("north", config.Name), old.encode())
			w.order("ann")
			if lease, delivered := w.leasesOf(config)[3]; !delivered || lease.From != want {
				t.Errorf("presuming %v, the lease is %+v, want one from %d", presume, lease, want)
			}
		})
	}
}

// leasesOf runs an instance for a minute, and returns the lease under which each entry came.
func (w *world) leasesOf(config Config) map[ledger.Position]Lease {
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	leases := map[ledger.Position]Lease{}
	err := run(ctx, &machine{world: w}, config, Each(func(_ context.Context, lease Lease, e *client.Entry) error {
		w.do(func() { leases[e.Position] = lease })
		return nil
	}))
	if err != nil {
		w.t.Fatal(err)
	}
	return leases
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
