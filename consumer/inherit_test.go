package consumer

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// leaveWaiting has an instance stop with the entry at position 0 refused, after some load.
func (w *world) leaveWaiting(load time.Duration) {
	w.refuse = refuseNonsense
	w.add("south", "bad", []byte("nonsense"))
	first := w.start(pharmacy)
	w.load(load)
	w.order("bad")
	w.settled("bad")
	_ = first.stop()
}

func TestAWaitingEntryFarBackHoldsUpNoOtherKey(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.leaveWaiting(time.Minute)
		w.readTakes = 10 * time.Millisecond
		w.start(pharmacy)
		w.order("bad")
		w.load(15 * time.Second)
		if w.settled("bad"); w.slowest > 5*time.Second {
			t.Errorf("an order waited %v", w.slowest)
		}
		w.do(func() { w.refuse = nil })
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestAWaitingEntryThatIsDiscardedHoldsUpOnlyItsShard(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		if shardOf("bob", pharmacy.Shards) == shardOf("bad", pharmacy.Shards) {
			t.Fatal("the two keys share a shard")
		}
		w.leaveWaiting(5 * time.Second)
		w.discarded = 100
		second := w.start(pharmacy)
		w.order("bob", "bad")
		w.settled("bad")
		if err := second.stop(); err != nil {
			t.Fatal(err)
		}
		config := pharmacy
		config.Filter.Skip = []string{"0-discarded"}
		w.start(config)
		w.do(func() {
			if w.latest["bad"] == 0 {
				t.Error("the key's new order was not delivered")
			}
		})
	})
}

func TestEntriesBehindOneThatIsNoLongerChosenAreDelivered(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.leaveWaiting(time.Second)
		config := pharmacy
		config.Filter.Match = func(e *client.Entry) bool { return refuseNonsense(e) == nil }
		w.start(config)
		w.do(func() {
			if w.latest["bad"] == 0 {
				t.Error("the order behind it was not delivered")
			}
		})
	})
}

func TestTheBeginningMovesPastASkippedEntry(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann", "bad", "ann")
		config := pharmacy
		config.Filter.Skip = []string{ID(&w.entries[1])}
		s := newStore(w.start(config), config.Name)
		w.settled("bad")
		if _, err := s.find(t.Context(), 0); err != nil || s.current.From != 2 {
			t.Errorf("the record claims every entry from position %d (%v)", s.current.From, err)
		}
	})
}

func TestManyWaitingKeysAreReadInFewPasses(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.refuse = func(*client.Entry) error { return ErrRefused }
		first := w.start(pharmacy)
		w.load(10 * time.Second)
		_ = first.stop()
		w.refuse, w.readTakes = nil, 10*time.Millisecond // so that a pass takes 5 s
		w.start(pharmacy)
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestAKeyThatEndsItsWaitMovesNoEntryOfADeliveryInProgress(t *testing.T) {
	entry := func(position ledger.Position, key string) *client.Entry {
		return &client.Entry{Position: position, Entry: ledger.Entry{Key: key}}
	}
	f := &feed{filter: Filter{Match: func(e *client.Entry) bool { return e.Position > 0 }}}
	w := &worker{feed: f, working: t.Context(), wake: await.NewSignal(), backlog: newBacklog(Shard{Next: 1, Waiting: []ledger.Position{0}})}
	for i, key := range []string{"ann", "bad", "ann"} {
		w.add(entry(ledger.Position(i+1), key))
	}
	w.setKeysAside([]client.Entry{*entry(0, "bad")})
	batch, _ := w.next(time.Now())
	w.complete(entry(0, "bad"), nil)
	if batch[1].Position != 3 {
		t.Errorf("the batch's second entry became position %d", batch[1].Position)
	}
}

func TestASinkThatNeedsTheLogsOrderGetsInheritedEntriesFirst(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		config := pharmacy
		config.Shards = 1
		w.refuse = func(*client.Entry) error { return ErrRefused }
		first := w.start(config)
		w.order("ann", "bob", "ann", "cy", "bob", "ann")
		time.Sleep(5 * time.Second)
		_ = first.stop()
		w.order("dee", "bob", "dee")
		var tried []ledger.Position
		w.do(func() {
			w.readTakes = 10 * time.Millisecond
			w.refuse = func(e *client.Entry) error {
				if tried = append(tried, e.Position); len(tried) == 2 || len(tried) == 9 {
					return ErrRefused
				}
				return nil
			}
		})
		config.InOrder = true
		w.start(config)
		repeats := w.settled()
		w.do(func() {
			if repeats > 0 || !slices.IsSorted(tried) {
				t.Errorf("the sink was given %v, with %d repeats", tried, repeats)
			}
		})
	})
}
