package bench

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func seeded() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestScheduleKeepsItsMeanThroughBursts(t *testing.T) {
	const rate, slice = 20_000, 10 * time.Millisecond
	for _, duration := range []time.Duration{300 * time.Millisecond, 2500 * time.Millisecond, 10 * time.Second} {
		times := slices.Collect(schedule(seeded(), rate, duration))
		if want := int(rate * duration.Seconds()); len(times) != want {
			t.Errorf("%v: %d appends are due, want %d", duration, len(times), want)
		}
		if !slices.IsSorted(times) || times[0] < 0 || times[len(times)-1] >= duration {
			t.Errorf("%v: the due times are out of order or out of the run", duration)
		}
	}
	var perSecond, perSlice []int
	for due := range schedule(seeded(), rate, 10*time.Second) {
		*grown(&perSecond, int(due/time.Second))++
		*grown(&perSlice, int(due/slice))++
	}
	if slices.Min(perSecond) != rate || slices.Max(perSecond) != rate {
		t.Errorf("appends in each second: %v, want %d", perSecond, rate)
	}
	if peak := float64(slices.Max(perSlice)) / (rate * slice.Seconds()); math.Abs(peak-burstRate) > 0.05 {
		t.Errorf("the peak is %.2f times the mean, want %v", peak, burstRate)
	}
}

func TestAFewHospitalsAndPatientsAreFarBusier(t *testing.T) {
	const n = 100_000
	random, source := seeded(), newSource(Random)
	hospitals, patients := make([]int, Hospitals), map[string]int{}
	for range n {
		hospital := pickHospital(random)
		key, _ := source.next(nil, hospital, time.Now())
		hospitals[hospital]++
		patients[key]++
	}
	if top := hospitals[0] + hospitals[1] + hospitals[2]; top < n/3 || slices.Min(hospitals) == 0 {
		t.Errorf("appends by hospital: %v", hospitals)
	}
	busiest := slices.Max(slices.Collect(maps.Values(patients)))
	if len(patients) < n/10 || busiest < 50*n/len(patients) {
		t.Errorf("%d patients, the busiest with %d appends", len(patients), busiest)
	}
}

func TestEveryWriterIsUsedAndKeepsToItsHospital(t *testing.T) {
	for _, writers := range []int{1, 7, 60, 61, 500} {
		random, used := seeded(), map[int]bool{}
		for i := range 50_000 {
			w := pickWriter(random, i%Hospitals, writers)
			if used[w] = true; w >= writers || writers >= Hospitals && w%Hospitals != i%Hospitals {
				t.Fatalf("of %d writers, hospital %d was given number %d", writers, i%Hospitals, w)
			}
		}
		if len(used) != writers {
			t.Errorf("%d of %d writers were used", len(used), writers)
		}
	}
}

func TestPayloads(t *testing.T) {
	for kind, want := range map[Payload]struct{ least, most float64 }{Orders: {2.5, 6}, Random: {0.99, 1}} {
		const n = 10_000
		source, seen := newSource(kind), map[string]bool{}
		var all []byte
		var sizes []int
		for i := range n {
			_, payload := source.next(nil, i%Hospitals, time.Now())
			all, sizes, seen[string(payload)] = append(all, payload...), append(sizes, len(payload)), true
		}
		slices.Sort(sizes)
		if mean := len(all) / n; mean < 1000 || mean > 1050 || sizes[n/20] > 700 || sizes[n-n/20] < 1400 {
			t.Errorf("%s: mean size %d, with nine tenths from %d to %d", kind, mean, sizes[n/20], sizes[n-n/20])
		}
		if len(seen) != n {
			t.Errorf("%s: only %d of %d payloads differ", kind, len(seen), n)
		}
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.BestSpeed)
		_, _ = w.Write(all[:1<<20])
		_ = w.Close()
		if ratio := float64(1<<20) / float64(packed.Len()); ratio < want.least || ratio > want.most {
			t.Errorf("%s: compresses %.2f times, want %v", kind, ratio, want)
		}
	}
}

func TestDispensesAndCancellationsCloseAnOpenOrder(t *testing.T) {
	source, open, kinds := newSource(Orders), map[string]string{}, map[event]int{}
	for i := range 5_000 {
		key, payload := source.next(nil, i%3, time.Now())
		var d struct {
			Type                     event
			Order, Hospital, Patient string
		}
		if err := json.Unmarshal(payload, &d); err != nil {
			t.Fatalf("%v in %s", err, payload)
		}
		kinds[d.Type]++
		switch {
		case d.Patient != key || d.Hospital != HospitalName(i%3):
			t.Fatalf("hospital %d sent, under key %s, %s", i%3, key, payload)
		case d.Type == ordered:
			open[d.Order] = key
		case open[d.Order] != key:
			t.Fatalf("no open order for %s", payload)
		default:
			delete(open, d.Order)
		}
	}
	if kinds[ordered] <= kinds[dispensed] || kinds[dispensed] <= kinds[cancelled] || kinds[cancelled] == 0 {
		t.Errorf("events: %v", kinds)
	}
}

func BenchmarkPayload(b *testing.B) {
	for _, kind := range []Payload{Orders, Random} {
		b.Run(string(kind), func(b *testing.B) {
			source, now := newSource(kind), time.Now()
			var payload []byte
			for b.Loop() {
				_, payload = source.next(payload[:0], 0, now)
			}
		})
	}
}
