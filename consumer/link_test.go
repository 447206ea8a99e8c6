package consumer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// link appends a link's two entries, and returns the position of the first.
func (w *world) link(old, survivor string) (first ledger.Position) {
	w.do(func() {
		first = ledger.Position(len(w.entries))
		for i, key := range []string{old, survivor} {
			mark := ledger.Mark{Position: first}.With(ledger.WholeChart | ledger.Joins)
			half := ledger.Entry{Origin: "south", Key: key, Sequence: uint64(1 + i), Condition: &mark, Payload: []byte(`{"old":"forged"}`)}
			w.entries = append(w.entries, client.Entry{Position: first + ledger.Position(i), Time: time.Now(), Entry: half})
		}
	})
	return first
}

// watchLinks fails the test if half of a link is delivered before an earlier entry of its other key. It refuses the entries that stuck reports.
func (w *world) watchLinks(stuck func(*client.Entry) bool) {
	w.refuse = func(e *client.Entry) error {
		if half, ok := e.LinkHalf(); ok {
			partner := w.entries[2*half.First+1-e.Position].Key
			if i := slices.IndexFunc(w.entries[:e.Position], func(o client.Entry) bool { return o.Key == partner && w.got[o.Position] == 0 }); i >= 0 {
				w.t.Errorf("the link at %d was delivered before position %d of %q", e.Position, i, partner)
			}
		}
		if stuck(e) {
			return ErrRefused
		}
		return nil
	}
}

// keyInShard returns a key of one of two shards.
func keyInShard(shard, nth int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("patient-", i); shardOf(key, 2) == shard {
			if nth--; nth < 0 {
				return key
			}
		}
	}
}

func TestALinkWaitsForItsOtherKeyAndForNoOtherPatient(t *testing.T) {
	for _, instances := range []int{1, 2} {
		for _, otherShard := range []int{0, 1} {
			for _, stuckOnOld := range []bool{false, true} {
				story(t, func(t *testing.T, w *world) {
					old, survivor, bystander := keyInShard(0, 0), keyInShard(otherShard, 1), keyInShard(otherShard, 2)
					if stuckOnOld {
						old, survivor = survivor, old
					}
					stuck := []string{keyInShard(otherShard, 1), bystander}
					w.watchLinks(func(e *client.Entry) bool { return slices.Contains(stuck, e.Key) })
					for range instances {
						w.start(Config{Name: pharmacy.Name, Shards: 2})
					}
					time.Sleep(2 * shareAfter)
					w.order(stuck...)
					w.link(old, survivor)
					w.order(old, survivor, keyInShard(0, 3), keyInShard(1, 3))
					w.settled(old, survivor, bystander)
					w.do(func() { stuck = stuck[1:] })
					w.settled(bystander)
				})
			}
		}
	}
}

func TestLinksKeepTheirOrderThroughRefusalsAndFailovers(t *testing.T) {
	for seed := range uint64(20) {
		story(t, func(t *testing.T, w *world) {
			draw, refusals := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			patient := func() string { return fmt.Sprint("patient-", draw.IntN(12)) }
			w.watchLinks(func(*client.Entry) bool { return refusals.IntN(4) == 0 })
			config := Config{Name: pharmacy.Name, Shards: 4}
			machines := []*machine{w.start(config), w.start(config)}
			for step := range 200 {
				if old, survivor := patient(), patient(); old != survivor && draw.IntN(8) == 0 {
					w.link(old, survivor)
				}
				w.order(patient())
				if step%50 == 25 {
					machines[0].fail(true, true)
					machines = append(machines[1:], w.start(config))
				}
				time.Sleep(150 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			w.settled()
		})
	}
}

func TestALinkDoesNotWaitForAKeyThatIsNotChosen(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.start(Config{Name: pharmacy.Name, Filter: Filter{Keys: []string{"ann"}}})
		w.order("bob")
		w.link("bob", "ann")
		w.order("ann")
		w.settled("bob")
	})
}

// A batchSink takes all that it is given.
type batchSink struct {
	Lease
	links map[ledger.Position]client.Link
}

func (s batchSink) Deliver(_ context.Context, entries []client.Entry) (int, error) {
	for i := range entries {
		if link, ok := s.Link(&entries[i]); ok {
			s.links[entries[i].Position] = link
		}
	}
	return len(entries), nil
}

func (batchSink) Close() {}

func TestASinkOfBatchesIsToldEachLinksKeys(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann", "bob")
		first, second := w.link("ann", "bob"), w.link("cy", "ann")
		w.order("bob")
		links := map[ledger.Position]client.Link{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := run(ctx, &machine{world: w}, Config{Name: pharmacy.Name, Shards: 1, InOrder: true}, func(_ context.Context, lease Lease) (Sink, error) {
			return batchSink{lease, links}, nil
		})
		if err != nil || len(links) != 4 || links[first].Old != "ann" || links[first+1] != links[first] || links[second+1].Old != "cy" {
			t.Errorf("the sink was told of %+v: %v", links, err)
		}
	})
}
