package state_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A crowd is the peak's writers: 10,000 of them, in hospitals whose shares follow Zipf's law.
type crowd struct {
	random  *rand.Rand
	writers [][]pack.Run // each writer's next run, by hospital
}

func newCrowd(hospitals int) *crowd {
	var harmonic float64
	for rank := range hospitals {
		harmonic += 1 / float64(rank+1)
	}
	c := &crowd{random: rand.New(rand.NewPCG(1, 1))}
	for rank := range hospitals {
		runs := make([]pack.Run, int(10_000/harmonic/float64(rank+1)))
		for i := range runs {
			runs[i] = pack.Run{System: uint64(i % 4), Writer: pack.HashWriter(fmt.Sprint("busy-", i, "@0")), First: 1, Count: 1}
		}
		c.writers = append(c.writers, runs)
	}
	return c
}

// summaries returns a pack's summary for each hospital, in which about a tenth of the writers have one entry each.
func (c *crowd) summaries() (summaries []*pack.Summary) {
	for _, runs := range c.writers {
		s := &pack.Summary{Systems: []string{"ward", "pharmacy", "theatre", "clinic"}}
		for range len(runs) / 10 {
			run := &runs[c.random.IntN(len(runs))]
			s.Runs = append(s.Runs, *run)
			s.Keys = append(s.Keys, pack.Key{Kind: pack.Keyed, Hash: run.Writer.Hash})
			run.First++
		}
		summaries = append(summaries, s)
	}
	return summaries
}

// listAll lists a block that has one pack of each hospital.
func (t *table) listAll(tb testing.TB, summaries []*pack.Summary) (entries int) {
	b := &state.Block{Block: &ledger.Block{Proposal: ledger.Proposal{Header: t.next}}}
	for i, s := range summaries {
		h := ledger.PackHeader{Signer: ledger.Enrolment{Hospital: fmt.Sprint(i)}, Last: t.next.Height, Count: uint64(len(s.Keys))}
		h.Number = t.Packers.Listed(&h) + 1
		check(tb, t.List(b, &ledger.Pack{PackHeader: h}, s))
		if skips := b.Packs[i].Skips; skips != nil {
			tb.Fatalf("skipped %v", skips)
		}
	}
	t.next.Height++
	t.next.First = b.End()
	return int(b.Count)
}

func processorTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	check(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Between blocks a node handles megabytes of bodies, so each block finds the tables out of the nearer caches.
func BenchmarkListingThePeak(b *testing.B) {
	for _, c := range []struct {
		name      string
		hospitals int
		table     func() *table
	}{{"new/16", 16, newTable}, {"new/60", 60, newTable}, {"aged/60", 60, aged}} {
		b.Run(c.name, func(b *testing.B) {
			table := c.table()
			crowd := newCrowd(c.hospitals)
			bodies := make([]byte, 16<<20)
			var spent time.Duration
			var entries int
			for b.Loop() {
				copy(bodies, bodies[len(bodies)/2:])
				summaries := crowd.summaries()
				began := processorTime(b)
				entries += table.listAll(b, summaries)
				if table.next.Height%32 == 0 {
					table.CopyTables()
				}
				spent += processorTime(b) - began
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(spent)/float64(entries), "cpu-ns/entry")
		})
	}
}

func TestWritersThatFallIdleLeaveTheCheckpoint(t *testing.T) {
	table := newTable()
	crowd := newCrowd(2)
	for range 50 {
		table.listAll(t, crowd.summaries())
	}
	busy := ledger.Size(table.Sessions)
	for range 1024 {
		check(t, table.write(writer("another", "a"), 1))
	}
	if idle := ledger.Size(table.Sessions); idle > busy/100 {
		t.Errorf("a checkpoint encodes %d bytes for the writers when they are idle, and %d when they are busy", idle, busy)
	}
	for range 50 {
		table.listAll(t, crowd.summaries()) // each goes on from where it was
	}
}
