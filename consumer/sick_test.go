package consumer

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
)

var errNoRoute = errors.New("no route to the sink")

func TestAnInstanceThatCannotReachItsSinkHoldsUpNoShard(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- run(ctx, &machine{world: w}, pharmacy, Each(func(context.Context, Lease, *client.Entry) error { return errNoRoute }))
		}()
		time.Sleep(time.Second)
		w.start(pharmacy)
		w.load(2 * time.Minute)
		defer func() {
			stop()
			if err := <-ended; err != nil {
				t.Error(err)
			}
		}()
		if repeats := w.settled(); repeats > 0 || w.slowest > 3*sickAfter {
			t.Errorf("%d orders were repeated, and one waited %v", repeats, w.slowest)
		}
	})
}

func TestShardsSeldomMoveWhileNoInstanceReachesTheSink(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.refuse = func(*client.Entry) error { return errNoRoute }
		w.start(pharmacy)
		w.start(pharmacy)
		w.load(time.Second)
		time.Sleep(10 * time.Minute)
		w.do(func() { w.refuse = nil })
		w.settled()
		fences := map[uint64]bool{}
		w.do(func() {
			for _, e := range w.entries {
				if r, _ := decodeRecord(&e); r.Revision > 0 {
					fences[r.Shards[0].Fence] = true
				}
			}
		})
		if len(fences) > 30 {
			t.Errorf("a shard has changed hands %d times", len(fences))
		}
	})
}

// A farLog takes a lease's time over each append.
type farLog struct{ *machine }

func (l farLog) append(ctx context.Context, key string, payload []byte) error {
	time.Sleep(leaseTime)
	return l.machine.append(ctx, key, payload)
}

func TestKnownBugAConsumerDeliversNothingWhileAppendsAreSlow(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		broken := errors.New("nothing was delivered")
		_ = run(ctx, farLog{&machine{world: w}}, pharmacy, Each(func(context.Context, Lease, *client.Entry) error {
			broken = nil
			return nil
		}))
		knownbug.Expect(t, broken, "nothing was delivered")
	})
}
