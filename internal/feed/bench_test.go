package feed

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

var benchPatients = flag.Uint64("patients", 1_000_000, "in the benchmarks' table; the peak has 50 million, which take 4 GB")

const (
	peakRate    = 120_000
	blockMillis = 8
	benchDay    = 20_000
)

// A peak is hospitals of Zipf sizes. A tenth of the patients have several, and a tenth have 46% of the entries.
type peak struct {
	names  []string
	shares []float64 // running
	keys   [][]pack.KeyHash
}

func newPeak(hospitals int) *peak {
	p := &peak{keys: make([][]pack.KeyHash, hospitals)}
	var sum float64
	for i := range hospitals {
		sum += 1 / float64(i+1)
		p.names, p.shares = append(p.names, fmt.Sprintf("hospital-%04d", i)), append(p.shares, sum)
	}
	var treating []int
	for patient := range *benchPatients {
		key := pack.HashKey(strconv.FormatUint(patient, 10))
		treating = p.treating(treating[:0], patient)
		for _, h := range treating {
			p.keys[h] = append(p.keys[h], key)
		}
	}
	for _, keys := range p.keys {
		slices.SortFunc(keys, func(a, b pack.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	}
	return p
}

func (p *peak) treating(into []int, patient uint64) []int {
	var source rand.PCG
	source.Seed(patient, 1)
	count, _ := slices.BinarySearch([]uint64{899, 969, 989, 997}, source.Uint64()%1000)
	for len(into) < []int{1, 2, 3, 5, 20}[count] {
		h, _ := slices.BinarySearch(p.shares, float64(source.Uint64()>>11)/(1<<53)*p.shares[len(p.shares)-1])
		if !slices.Contains(into, h) {
			into = append(into, h)
		}
	}
	return into
}

// LastDays gives every patient for a window that begins before the benchmarks' day, and none for a later one.
func (p *peak) LastDays(_ context.Context, w scope.Window, take func(string, pack.KeyHash, uint64) error) error {
	for h := 0; h < len(p.names) && w.FromDay < benchDay; h++ {
		for _, key := range p.keys[h] {
			if err := take(p.names[h], key, benchDay-1-uint64(key[15])); err != nil {
				return err
			}
		}
	}
	return nil
}

func (*peak) Owed(context.Context, string, *ledger.Block, []ledger.Position) ([]ledger.Position, error) {
	return nil, scope.ErrIncomplete
}

// block has one pack for each hospital that has an entry in it.
func (p *peak) block(b *testing.B, rng *rand.Rand, parent *ledger.Header) *ledger.Block {
	entries := make([][][]byte, len(p.names))
	for range peakRate * blockMillis / 1000 {
		u := rng.Float64()
		patient := uint64(u * u * u * float64(*benchPatients))
		patient = max(patient, 1000+rng.Uint64N(1000))
		treating := p.treating(nil, patient)
		h := treating[rng.IntN(len(treating))]
		e := ledger.Entry{Origin: p.names[h], System: "s", Writer: fmt.Sprint(rng.Uint32()), Sequence: 1, Key: strconv.FormatUint(patient, 10), Payload: []byte("x")}
		entries[h] = append(entries[h], ledger.Marshal(&e))
	}
	block := new(ledger.Block)
	block.Header = ledger.Header{Height: parent.Height + 1, First: parent.End(), Time: parent.Time + blockMillis}
	for h := range entries {
		if len(entries[h]) > 0 {
			made, _, err := pack.Make(ledger.Hash{}, benchKey, ledger.PackHeader{Signer: ledger.Enrolment{Role: ledger.RoleNode, Hospital: p.names[h]}}, entries[h], nil)
			if err != nil {
				b.Fatal(err)
			}
			block.Packs, block.Count = append(block.Packs, ledger.Listing{Pack: *made}), block.Count+made.Count
		}
	}
	return block.Outline()
}

var benchKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// BenchmarkThePeak saves a table, merges it into the next day's, loads that, and judges b.N seconds of the peak.
// The state has parsed each summary before, as in a node. A tick's cost has its tree and this node's signature.
func BenchmarkThePeak(b *testing.B) {
	for _, hospitals := range []int{60, 1000} {
		b.Run(fmt.Sprint(hospitals, "hospitals"), func(b *testing.B) {
			p, scopes := newPeak(hospitals), state.Scopes{ByDaysFrom: 1}
			s := &saves{Config: &Config{
				Folder: disk.Folder{FS: vfs.OS{}, Dir: b.TempDir()}, Patients: p, Logger: slog.New(slog.DiscardHandler),
				Membership: func() *state.Membership { return &state.Membership{Scopes: scopes} },
			}}
			last := &ledger.Header{Count: 1, Time: (benchDay + 1) * state.DayMillis}
			var loaded *table
			seconds := map[string]float64{}
			for i, step := range []func() error{
				func() (err error) { _, err = s.ensure(b.Context(), benchDay, last); return err },
				func() (err error) { _, err = s.ensure(b.Context(), benchDay+1, last); return err },
				func() (err error) { loaded, err = s.load(b.Context(), last); return err },
			} {
				began := time.Now()
				if err := step(); err != nil {
					b.Fatal(err)
				}
				seconds[[]string{"first-save-s", "next-save-s", "load-s"}[i]] = time.Since(began).Seconds()
			}
			defer loaded.free()
			p.keys = nil
			judgePeak(b, p, loaded, last, &scopes)
			for name, value := range seconds {
				b.ReportMetric(value, name)
			}
		})
	}
}

func judgePeak(b *testing.B, p *peak, t *table, last *ledger.Header, scopes *state.Scopes) {
	rng, judge, d := rand.New(rand.NewPCG(1, 2)), pass{table: t}, newDraft(last)
	var inPass, inLists, inTicks time.Duration
	var listBytes, slots, seconds int
	for b.Loop() {
		seconds++
		for range 1000 / blockMillis {
			block := p.block(b, rng, &d.last)
			for i := range block.Packs {
				_, _ = pack.SharedSummary(&block.Packs[i].Pack)
			}
			began := time.Now()
			shares, spilled, err := judge.step(block, scopes, nil)
			if err != nil || len(spilled) > 0 {
				b.Fatal(err, spilled)
			}
			judged := time.Now()
			ticks := block.Time/tickMillis != d.last.Time/tickMillis
			d.add(&block.Header, shares)
			listed := time.Now()
			if ticks {
				NewTick(&d.last, ledger.FeedRoot{}, d.tally()).Root.Sign(ledger.Hash{}, benchKey)
			}
			inPass, inLists, inTicks = inPass+judged.Sub(began), inLists+listed.Sub(judged), inTicks+time.Since(listed)
			listBytes += len(d.lists[len(d.lists)-1])
		}
	}
	for i := range t.shards {
		slots += len(t.shards[i].slots)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(inPass.Seconds()/float64(seconds), "pass-cores")
	b.ReportMetric(inLists.Seconds()/float64(seconds), "lists-cores")
	b.ReportMetric(inTicks.Seconds()/float64(seconds), "ticks-cores")
	b.ReportMetric(float64(listBytes)/float64(seconds)/1e3, "lists-kB/s")
	b.ReportMetric(float64(t.total.Load())/1e6, "Mrows")
	b.ReportMetric(float64(slots)*20/1e9, "table-GB")
}
