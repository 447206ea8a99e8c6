package consumer

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

var pharmacy = Config{Name: "pharmacy", Shards: 4}

const pharmacyKey = "kestrel-consumer north pharmacy"

func story(t *testing.T, tell func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { tell(t, newWorld(t)) })
}

func TestInstancesJoinAndLeaveWithNoRepeats(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		loaded := make(chan struct{})
		go func() {
			w.load(25 * time.Second)
			close(loaded)
		}()
		var machines []*machine
		for range 5 {
			machines = append(machines, w.start(pharmacy))
		}
		s := newStore(machines[0], "pharmacy")
		_, err := s.find(t.Context(), 0)
		holders := map[string]bool{}
		for _, shard := range s.current.Shards {
			holders[shard.Holder] = true
		}
		if err != nil || len(holders) != 4 {
			t.Errorf("four shards have the holders %v: %v", holders, err)
		}
		for _, m := range machines {
			_ = m.stop()
			time.Sleep(time.Second)
		}
		w.start(pharmacy)
		<-loaded
		if repeats := w.settled(); repeats > 0 || w.stale > 0 {
			t.Errorf("%d repeats, and %d stale deliveries", repeats, w.stale)
		}
	})
}

func TestFailoverTakesUnderFiveSeconds(t *testing.T) {
	for name, idle := range map[string]time.Duration{"under load": 0, "while idle": time.Minute} {
		for phase := range 10 {
			t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
				story(t, func(t *testing.T, w *world) {
					one := Config{Name: "pharmacy", Shards: 1}
					holder, standby := w.start(one), w.start(one)
					w.start(one)
					w.load(2*time.Second + time.Duration(phase)*100*time.Millisecond)
					time.Sleep(idle)
					holder.fail(true, true)
					standby.fail(true, true)
					w.load(6 * time.Second)
					if w.settled(); w.slowest < answerWithin || w.slowest > 4500*time.Millisecond {
						t.Errorf("an order waited %v", w.slowest)
					}
				})
			})
		}
	}
}

func TestFaultsLoseNothingAndNoStaleInstanceDelivers(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			story(t, func(t *testing.T, w *world) {
				random, moody := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
				w.refuse = func(*client.Entry) error {
					return map[int]error{0: ErrRefused, 1: ErrRefused, 2: errors.New("down")}[moody.IntN(12)]
				}
				machines := []*machine{w.start(pharmacy), w.start(pharmacy), w.start(pharmacy)}
				for range 20 {
					switch i := random.IntN(len(machines)); random.IntN(5) {
					case 0:
						machines[i].fail(true, false)
					case 1:
						machines[i].fail(true, true)
					case 2:
						_ = machines[i].stop()
						machines[i] = w.start(pharmacy)
					default:
						machines[i].fail(false, false)
					}
					w.load(time.Duration(random.IntN(5000)) * time.Millisecond)
				}
				w.do(func() { w.refuse = nil })
				machines[0].fail(false, false)
				if w.settled(); w.stale > 0 {
					t.Errorf("%d deliveries had an old fence", w.stale)
				}
			})
		})
	}
}

func TestIdleConsumersWriteNothing(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		for _, name := range []string{"a", "a", "a", "b", "b"} {
			w.start(Config{Name: name, Shards: 2})
		}
		w.load(time.Second)
		w.settled()
		before := w.length()
		time.Sleep(2 * time.Minute)
		if grown := w.length() - before; grown > 0 {
			t.Errorf("the log grew by %d entries", grown)
		}
	})
}

func TestOnlyTheRecordInForceCounts(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		first := w.start(pharmacy)
		w.load(5 * time.Second)
		_ = first.stop()
		w.load(10 * time.Second)
		skipped := Shard{Next: ledger.Position(w.length())}
		forged := record{Revision: 1000, Seen: skipped.Next, Filter: Filter{}.hash(), Shards: []Shard{skipped, skipped, skipped, skipped}}
		w.add("south", pharmacyKey, forged.encode())
		forged.Revision, forged.Seen = 2, 1 // as from an instance that was paused before it could append
		w.add("north", pharmacyKey, forged.encode())
		w.add("north", pharmacyKey, []byte(`kestrel-consumer/1 {"revision":1001,"shards":[{"next":99999}]}`))
		w.add("north", pharmacyKey, []byte(`kestrel-consumer/1 {"revision":1002`))
		w.add("south", pharmacyKey, []byte(`kestrel-consumer/2 {}`))
		w.start(pharmacy)
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestThePlaceStaysNearTheEndThoughNothingIsChosen(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		config := Config{Name: "pharmacy", Filter: Filter{Origins: []string{"west", "south"}, Keys: []string{"bob", "ann"}}}
		m := w.start(config)
		for range 25_000 {
			w.order("cy")
		}
		w.add("east", "bob", []byte("aspirin"))
		w.settled("cy", "bob")
		m.fail(true, true)
		w.do(func() { w.lookedAt = 0 })
		config.Filter.Keys = []string{"ann", "bob", "ann"}
		w.start(config)
		w.order("ann")
		w.settled("cy", "bob")
		w.do(func() {
			if w.lookedAt > 2*firstWindow {
				t.Errorf("lookups covered %d positions", w.lookedAt)
			}
		})
	})
}

func TestARefusedEntryHoldsUpOnlyItsKeyAcrossHolders(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("bob", "ann", "bob", "ann", "cy")
		w.refuse = func(e *client.Entry) error { return map[ledger.Position]error{1: ErrRefused}[e.Position] }
		one := Config{Name: "pharmacy", Shards: 1}
		for range 2 {
			m := w.start(one)
			w.order("ann", "bob")
			w.settled("ann")
			m.fail(true, true)
		}
		one.Filter.Skip = []string{"1-0000000000000000", "3-ffffffffffffffff"} // the second is of another era
		w.do(func() { w.got[1] = 1 })
		w.start(one)
		if repeats := w.settled(); repeats > 0 {
			t.Errorf("%d repeats", repeats)
		}
	})
}

func TestThePlaceIsFoundWhereNoIndexReaches(t *testing.T) {
	for _, discarded := range []ledger.Position{0, 50} {
		story(t, func(t *testing.T, w *world) {
			first := w.start(pharmacy)
			w.load(2 * time.Second)
			_ = first.stop()
			w.load(10 * time.Second)
			w.unindexed, w.discarded = math.MaxUint64, discarded // so every later lookup is incomplete too
			w.start(pharmacy)
			w.start(pharmacy)
			w.load(2 * time.Second)
			if repeats := w.settled(); repeats > 0 || w.stale > 0 {
				t.Errorf("%d repeats, and %d stale deliveries", repeats, w.stale)
			}
		})
	}
}

func refuseNonsense(e *client.Entry) error {
	return map[string]error{"nonsense": ErrRefused}[string(e.Payload)]
}

func TestSlowRefusalsLeaveTimeForOtherKeys(t *testing.T) {
	story(t, func(_ *testing.T, w *world) {
		w.refuse, w.refusalTakes = refuseNonsense, 3*time.Second
		refused := []string{"a", "b", "c", "d", "e"}
		for _, key := range refused {
			w.add("south", key, []byte("nonsense"))
		}
		w.start(Config{Name: "pharmacy", Shards: 1})
		w.load(time.Minute)
		w.settled(refused...)
	})
}

func TestKnownBugRefusedEntriesCanStopAConsumer(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.refuse = refuseNonsense
		for i := range maxWaitingKeys {
			w.add("east", strconv.Itoa(i), []byte("nonsense"))
		}
		w.order("ann")
		w.start(Config{Name: "pharmacy", Shards: 1})
		time.Sleep(time.Minute)
		var broken error
		w.do(func() {
			if w.got[maxWaitingKeys] == 0 {
				broken = errors.New("a sound order waits behind another hospital's nonsense")
			}
		})
		knownbug.Expect(t, broken, "order waits")
	})
}

func TestLagCountsWhatIsUndeliveredAndNoRecords(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		var lag Lag
		w.order("ann", "ann", "ann")
		w.refuse = func(e *client.Entry) error { return map[ledger.Position]error{1: errors.New("down")}[e.Position] }
		w.start(Config{Name: "pharmacy", OnLag: func(l Lag) { w.do(func() { lag = l }) }})
		time.Sleep(10 * time.Second)
		w.do(func() {
			if w.refuse = nil; lag.Next != 1 || lag.Waiting != 2 || lag.Seconds < 9 || lag.Entries < 2 {
				t.Errorf("the lag is %+v", lag)
			}
		})
		w.settled()
		w.do(func() {
			if want := (Lag{Next: uint64(len(w.entries)), Shards: DefaultShards, Delivered: 3}); lag != want {
				t.Errorf("the lag is %+v, want %+v", lag, want)
			}
		})
	})
}

func TestBadSettingsWriteNothing(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		_ = w.start(pharmacy).stop()
		w.add("north", "kestrel-consumer north newer", []byte("kestrel-consumer/2 {}"))
		before := w.length()
		for words, config := range map[string]Config{
			"another filter":    {Name: "pharmacy", Filter: Filter{Keys: []string{"ann"}}},
			"4 shards and not":  {Name: "pharmacy", Shards: 5},
			"1 to 256 shards":   {Name: "new", Shards: 257},
			"1 to 64 letters":   {Name: "a b"},
			"1 to 255 bytes":    {Name: "new", Filter: Filter{Keys: []string{""}}},
			"not an entry's id": {Name: "new", Filter: Filter{Skip: []string{"7"}}},
			"has only 3":        {Name: "new", From: 4},
			"upgrade it":        {Name: "newer"},
		} {
			if err := w.start(config).stop(); err == nil || !strings.Contains(err.Error(), words) || w.length() != before {
				t.Errorf("got %v, want %q", err, words)
			}
		}
	})
}

func TestTheFormatIsPinned(t *testing.T) {
	r := record{
		Revision: 7, Seen: 5120, Filter: Filter{Origins: []string{"south"}, Keys: []string{"é", "ann"}}.sorted().hash(),
		Instances: []member{{ID: "K7QH2M4XWZ", Wrote: 7, Due: true}}, Shards: []Shard{{"K7QH2M4XWZ", 3, 5118, []ledger.Position{4000}}},
	}
	const want = `kestrel-consumer/1 {"revision":7,"seen":5120,"era":0,"filter":"3f6cc000d07efde50c7c4c1658933544","from":0,` +
		`"instances":[{"id":"K7QH2M4XWZ","wrote":7,"due":true}],"shards":[{"holder":"K7QH2M4XWZ","fence":3,"next":5118,"waiting":[4000]}]}`
	if got := string(r.encode()); got != want || shardOf("123456789", 256) != 0x26 {
		t.Errorf("got %s, and shard %d", got, shardOf("123456789", 256))
	}
}
