package pack

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/kestrel/ledger"
)

func TestAProverReadsAPackOnceAndKeepsNoneThatIsDamaged(t *testing.T) {
	p := peakPack(t, 1)
	b := &ledger.Block{Packs: []ledger.Listing{{Pack: ledger.Pack{PackHeader: p.PackHeader}}}}
	b.Count = p.Count
	body, reads := bytes.Clone(p.Body), 0
	read := func(*ledger.PackHeader) ([]byte, error) {
		reads++
		return body, nil
	}
	var prover Prover
	body[len(body)-1] ^= 1
	if _, err := prover.ProveFrom(b, []ledger.Position{0}, read); err == nil {
		t.Fatal("it proved an entry of a damaged pack")
	}
	body[len(body)-1] ^= 1
	for position := range ledger.Position(b.Count) {
		proved, err := prover.ProveFrom(b, []ledger.Position{position}, read)
		if err != nil {
			t.Fatal(err)
		}
		clear(body) // what is kept is a copy
		if places, err := CheckProved(b, proved); err != nil || len(places) != 1 || reads != 2 {
			t.Fatalf("position %d, after %d reads: %v", position, reads, err)
		}
	}
}

func TestASummaryIsSharedOnlyByHeadersThatItCovers(t *testing.T) {
	p := peakPack(t, 2)
	want, _ := ParseSummary(p)
	first, err := SharedSummary(p)
	if again, _ := SharedSummary(p); err != nil || again != first || !reflect.DeepEqual(first, want) {
		t.Fatalf("it was parsed twice, or wrongly: %v", err)
	}
	p.Count++
	if _, err := SharedSummary(p); err == nil {
		t.Error("it passed for a pack of more entries")
	}
}

func TestACacheKeepsTheNewestThatFit(t *testing.T) {
	const limit = 3 * (itemBytes + 100)
	var cache fifo[uint64]
	for i := range uint64(10) {
		cache.put(contentID{count: i}, i, 100, limit)
		cache.put(contentID{count: i}, i, 100, limit)
	}
	cache.put(contentID{count: 10}, 10, limit, limit)
	for i := range uint64(11) {
		if v, ok := cache.get(contentID{count: i}); ok != (i >= 7 && i < 10) || ok && v != i {
			t.Errorf("item %d: %d, %v", i, v, ok)
		}
	}
}

func BenchmarkANewPackAskedForAgain(b *testing.B) {
	p := peakPack(b, 3)
	var prover Prover
	for name, ask := range map[string]func(){
		"open":   func() { _, _, _ = Open(p) },
		"kept":   func() { _, _, _ = prover.Open(p) },
		"parse":  func() { _, _ = ParseSummary(p) },
		"shared": func() { _, _ = SharedSummary(p) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				ask()
			}
		})
	}
}
