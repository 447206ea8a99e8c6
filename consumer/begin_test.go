package consumer

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// refused requires that an instance end by itself, with an error that says all of the given things.
func (m *machine) refused(config Config, says ...string) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute)
	defer cancel()
	err := run(ctx, m, config, Each(func(_ context.Context, l Lease, e *client.Entry) error { return m.receive(l, e) }))
	for _, words := range says {
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), words) {
			m.t.Errorf("the instance ended in %v, want a refusal with %q", err, words)
		}
	}
}

func (w *world) restore(kept ledger.Position) {
	w.do(func() {
		w.entries, w.survived = w.entries[:kept], kept
		w.era++
		clear(w.got)
		clear(w.latest)
	})
}

func TestAStartThatARestoreGaveUpIsRefused(t *testing.T) {
	story(t, func(_ *testing.T, w *world) {
		w.order("kept", "lost", "lost")
		config := pharmacy
		config.From = 3
		_ = w.start(config).stop()
		w.restore(1)
		w.order("ann", "bob", "cy")
		(&machine{world: w}).refused(config, "--from 1 --from-era 1")
		config.From, config.FromEra = 2, 2
		(&machine{world: w}).refused(config, "the log is in era 1")
		config.FromEra = 1
		w.start(config)
		w.settled("kept", "ann")
	})
}

func TestARestoreThatLosesEveryRecordIsTold(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann")
		_ = w.start(pharmacy).stop()
		w.restore(1)
		told, config := make(chan ledger.Mark, 1), pharmacy
		config.OnEra = func(era uint64, from ledger.Position) error {
			told <- ledger.Mark{Era: era, Position: from}
			return nil
		}
		w.start(config)
		w.settled()
		if len(told) == 0 || <-told != (ledger.Mark{Era: 1, Position: 1}) {
			t.Error("OnEra was not told that era 1 began at position 1")
		}
	})
}

func TestAConsumerWhoseRecordIsOutOfReachIsNotTakenForNew(t *testing.T) {
	story(t, func(_ *testing.T, w *world) {
		w.order("old")
		w.unindexed = 1
		config := pharmacy
		config.From, config.New = 1, true
		_ = w.start(config).stop()
		w.order("ann", "bob")
		w.unindexed = ledger.Position(w.length())
		config.From, config.New = w.unindexed, false
		(&machine{world: w}).refused(config, "the --from that it began with", "--new")
		config.From = 1
		w.start(config)
		w.settled("old")
	})
}

func TestAScopedKeyCannotMoveThePlaceOfAWholeLogsConsumer(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		_ = w.start(pharmacy).stop()
		w.order("ann", "bob")
		w.add("north", "cy", []byte("the hospital's own"))
		scoped := &machine{world: w, scoped: true}
		scoped.refused(pharmacy, "This key is scoped")
		if status, err := inspect(t.Context(), scoped, pharmacy.Name); err != nil || status.Entries != 3 {
			t.Errorf("with a scoped key the status is %+v and %v, want 3 entries behind", status, err)
		}
		w.start(pharmacy)
		w.settled()
	})
}

func TestAWiderKeyEndsTheScopedInstancesAndMovesTheBeginning(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("unseen")
		w.add("north", "cy", []byte("the hospital's own"))
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			(&machine{world: w, scoped: true}).refused(pharmacy, "This key is scoped")
		}()
		w.settled("unseen")
		wider := w.start(pharmacy)
		w.load(10 * time.Second)
		<-ended
		w.settled("unseen")
		s := newStore(wider, pharmacy.Name)
		if _, err := s.find(t.Context(), 0); err != nil || s.current.From == 0 {
			t.Errorf("the record claims the whole log from position %d (%v)", s.current.From, err)
		}
	})
}

func TestARecordThatNamesNoKindOfKeyServesBoth(t *testing.T) {
	const released = `kestrel-consumer/1 {"revision":3,"seen":1,"era":0,"filter":"FILTER","from":0,"instances":[],"shards":[{"holder":"","fence":1,"next":1}]}`
	for _, scoped := range []bool{false, true} {
		story(t, func(_ *testing.T, w *world) {
			w.add("north", "delivered", []byte("warfarin"))
			w.add("north", pharmacyKey, []byte(strings.Replace(released, "FILTER", Filter{}.hash(), 1)))
			w.add("north", "ann", []byte("warfarin"))
			w.startOn(&machine{world: w, scoped: scoped}, Config{Name: pharmacy.Name})
			w.settled("delivered")
		})
	}
}

func TestARecordThatLandsInALaterEraIsNotInForce(t *testing.T) {
	story(t, func(_ *testing.T, w *world) {
		w.order("lost", "lost")
		_ = w.start(pharmacy).stop()
		late := w.entries[w.length()-1]
		w.restore(0)
		w.load(time.Second)
		w.add(late.Origin, late.Key, late.Payload)
		w.start(pharmacy)
		w.settled()
	})
}
