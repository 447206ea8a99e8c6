package packer

import (
	"errors"
	"runtime"
	"strconv"
	"testing"
	"weak"

	"example.com/kestrel/ledger"
)

// A desk joins entries to a stream's chains and settles them, as a packer does, with no log behind it.
type desk struct {
	*Stream
	names []string
	sent  []uint64
}

func newDesk(m *Packer, writers int) *desk {
	d := &desk{Stream: &Stream{packer: m, chains: map[string]*chain{}}, sent: make([]uint64, writers)}
	for i := range writers {
		d.names = append(d.names, strconv.Itoa(i))
	}
	return d
}

// request joins one entry for each of n writers from the first on. The entries share an array, as in admit.
func (d *desk) request(first, n int) ([]entry, error) {
	if err := d.trimChains(); err != nil {
		return nil, err
	}
	entries := make([]entry, n)
	for i := range entries {
		w := (first + i) % len(d.names)
		d.sent[w]++
		entries[i] = entry{sequence: d.sent[w], link: 1, stream: d.Stream}
		d.join(d.names[w], &entries[i])
	}
	return entries, nil
}

func (d *desk) answer(entries []entry, err error) {
	for i := range entries {
		d.settle(&entries[i], &Answer{Err: err})
	}
}

// visitAll has every writer append once, and returns the most writers that the stream remembered.
func (d *desk) visitAll(outcome error) (most int, _ error) {
	for w := range d.names {
		entries, err := d.request(w, 1)
		if err != nil {
			return most, err
		}
		d.answer(entries, outcome)
		most = max(most, len(d.chains))
	}
	return most, nil
}

func TestAChainKeepsNoAnsweredRequestAlive(t *testing.T) {
	d := newDesk(new(Packer), 1)
	first, _ := d.request(0, 1)
	second, _ := d.request(0, 1)
	answered := weak.Make(&first[0])
	d.answer(first, nil)
	if runtime.GC(); answered.Value() != nil {
		t.Error("the answered request is still alive")
	}
	d.answer(second, nil)
}

func TestOnlyAFewStreamsRememberManyIdleWriters(t *testing.T) {
	m := New(Config{})
	remembered := func(want int) *desk {
		t.Helper()
		d := newDesk(m, want+maxIdleChains)
		if most, err := d.visitAll(nil); err != nil || most != want {
			t.Fatalf("a stream remembered %d writers, and not %d: %v", most, want, err)
		}
		return d
	}
	var roomy *desk
	for range maxRoomyStreams {
		roomy = remembered(maxRoomyIdleChains)
	}
	remembered(maxIdleChains)
	roomy.Close()
	remembered(maxRoomyIdleChains)
}

func TestARoomyStreamRemembersNoMoreFailedWriters(t *testing.T) {
	d := newDesk(new(Packer), maxRoomyIdleChains)
	d.roomy = true
	if most, err := d.visitAll(ledger.ErrEntry); !errors.Is(err, errTooManyFailures) || most > maxIdleChains {
		t.Errorf("the stream remembered %d failed writers, and ended with %v", most, err)
	}
}

// BenchmarkChains has 10,000 writers share a stream, with requests of 300 entries. It reports the allocations
// for each append, and the live heap. Busy writers always have an entry unanswered, and idle ones seldom have.
func BenchmarkChains(b *testing.B) {
	const writers, perRequest = 10_000, 300
	for name, unanswered := range map[string]int{"idle": 4, "busy": 80} {
		b.Run(name, func(b *testing.B) {
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			d := newDesk(new(Packer), writers)
			open := make([][]entry, unanswered)
			for n := range b.N {
				d.answer(open[n%unanswered], nil)
				open[n%unanswered], _ = d.request(n*perRequest, perRequest)
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(b.N*perRequest), "allocs/append")
			b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/1e6, "live-MB")
			runtime.KeepAlive(d)
		})
	}
}
