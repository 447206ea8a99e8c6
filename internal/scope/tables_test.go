package scope

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// The keys come in fours that differ only in their last byte, and so share a tag and a prefix.
func TestTheTablesAgreeWithAMap(t *testing.T) {
	keyOf := func(n int) pack.KeyHash {
		key := pack.HashKey(string(rune(n / 4)))
		key[len(key)-1] = byte(n % 4)
		return key
	}
	const keys = 4000
	rng := rand.New(rand.NewPCG(1, 1))
	var table visitTable
	want := map[pack.KeyHash]visit{}
	var next ledger.Position
	for time := range uint64(100) {
		batch, first, before := make([]entryKey, rng.IntN(60)), next, len(want)
		for i := range batch {
			batch[i] = entryKey{keyOf(rng.IntN(keys)), rng.IntN(10) > 0}
			if v, known := want[batch[i].hash]; batch[i].present && known {
				want[batch[i].hash] = visit{v.first, v.began, time}
			} else if batch[i].present {
				want[batch[i].hash] = visit{next, time, time}
			}
			next++
		}
		if added := table.add(batch, first, time); added != len(want)-before {
			t.Fatalf("%d rows are new, and it says %d", len(want)-before, added)
		}
	}
	set, prefixes := newPrefixSet(uint64(len(want))), map[uint32]bool{}
	for _, key := range slices.SortedFunc(maps.Keys(want), compareKeys) {
		set.add(&key)
		prefixes[prefixOf(&key)] = true
	}
	for n := range 2 * keys {
		key := keyOf(n)
		v, known := want[key]
		if got := table.find(&key); (got != nil) != known || known && *got != v || set.mayHave(&key) != prefixes[prefixOf(&key)] {
			t.Fatalf("key %d has %v, and the tables say %v and %v", n, v, got, set.mayHave(&key))
		}
	}
}

func TestNothingThatWasRememberedOutlastsARecovery(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		n := w.add("north", "north", true).start()
		w.grow(3)
		w.commit(0, w.listing("north", "lost"))
		granted := w.listing("south", "lost")
		w.commit(0, granted)
		n.wantRule()
		w.changeMembership(func(m *state.Membership) {
			w.blocks = slices.Clip(w.blocks[:len(w.blocks)-2])
			m.Generation = m.Generation.NextEra()
		})
		w.commit(0, w.listing("north", "other"))
		w.commit(0, granted)
		n.wantRule()
	})
}
