package consumer

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
)

// runSlowly runs an instance for a time. Its receiver takes each entry at once, and is slow to say so.
func (w *world) runSlowly(lasts, answerTakes time.Duration) {
	ctx, cancel := context.WithTimeout(w.t.Context(), lasts)
	defer cancel()
	err := run(ctx, &machine{world: w}, pharmacy, Each(func(ctx context.Context, l Lease, e *client.Entry) error {
		if err := w.receive(l, e); err != nil {
			return err
		}
		await.Sleep(ctx, answerTakes)
		return ctx.Err()
	}))
	if err != nil {
		w.t.Error(err)
	}
}

func TestAnOrderlyStopWaitsForASlowReceiver(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann", "ann")
		w.runSlowly(2*time.Second, 25*time.Second)
		w.start(pharmacy)
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestAnOrderlyStopSavesWhatItDeliveredOfInheritedEntries(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.refuse = func(*client.Entry) error { return ErrRefused }
		w.order(slices.Repeat([]string{"ann", "bob", "cy", "di", "ed"}, 20)...)
		w.runSlowly(3*time.Second, 0)
		w.refuse = nil
		w.runSlowly(5*time.Second, time.Second)
		w.start(pharmacy)
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestAnEntryThatEachHandsOverMayBeKept(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		kept := new(client.Entry)
		err := run(ctx, &machine{world: w}, pharmacy, Each(func(_ context.Context, _ Lease, e *client.Entry) error {
			kept = e
			return nil
		}))
		if err != nil || kept.Key != "ann" || string(kept.Payload) != "warfarin" {
			t.Errorf("the entry has key %q and payload %q (%v)", kept.Key, kept.Payload, err)
		}
	})
}

func TestAKeyThatHasWaitedRunsNoFurtherThanCanBeSaved(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.refuse = func(e *client.Entry) error {
			if e.Key != "ann" {
				return nil
			}
			w.refuse = nil
			return ErrRefused
		}
		w.order(slices.Repeat([]string{"ann", "bad"}, 20)...) // which share a shard
		w.runSlowly(10*time.Second, time.Second)
		w.start(pharmacy)
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestASlowStopHoldsUpNoOtherShard(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann")
		go w.runSlowly(time.Second/2, 25*time.Second)
		time.Sleep(time.Second)
		w.start(pharmacy)
		for range 20 {
			w.order("bob", "cy", "di", "ed", "flo", "gus")
			time.Sleep(time.Second)
		}
		w.do(func() {
			for _, e := range w.entries {
				late := !IsRecord(&e) && w.got[e.Position] == 0 && time.Since(e.Time) > 5*time.Second
				if late && shardOf(e.Key, pharmacy.Shards) != shardOf("ann", pharmacy.Shards) {
					t.Errorf("position %d is waiting", e.Position)
				}
			}
		})
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestAPlaceIsSavedOnceAWaitingKeysLastEntryIsDelivered(t *testing.T) {
	b := newBacklog(Shard{})
	var e client.Entry
	e.Key = "ann"
	b.add(&e)
	b.refused("ann", time.Now(), time.Now())
	entries, _ := b.next(time.Now().Add(time.Hour))
	b.delivered(entries)
	if place := b.place(1); place.Next != 1 || len(place.Waiting) > 0 {
		t.Errorf("the place is %+v", place)
	}
}

func TestTwoStoppingInstancesPassAShardOnToAThird(t *testing.T) {
	r := &record{Shards: []Shard{{Holder: "a"}, {Holder: "c"}, {Holder: "c"}}, Instances: []member{{ID: "a"}, {ID: "b"}, {ID: "c"}}}
	stopping := func() *feed {
		return &feed{stopping: true, workers: make([]*worker, 3), handedAt: map[handing]time.Time{}}
	}
	a, b := stopping(), stopping()
	for range 3 {
		a.handOver(r, "a")
		b.handOver(r, "b")
	}
	if holder := r.Shards[0].Holder; holder != "c" {
		t.Errorf("the shard is with %s", holder)
	}
}
