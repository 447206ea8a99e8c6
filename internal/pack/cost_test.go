package pack

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// peakPack returns a pack as at the peak: each entry has 1 KB, a key, a link and a run to itself.
func peakPack(tb testing.TB, number int) *ledger.Pack {
	entries, links := make([][]byte, 64), make([]ledger.WriterLink, 64)
	for i := range entries {
		e := ledger.Entry{
			Origin: "mercy", System: "ward", Writer: fmt.Sprintf("writer-%08d@1000000", i), Sequence: uint64(1000 + number),
			Key: fmt.Sprintf("patient-%06d-%02d", number, i), Payload: make([]byte, 1<<10),
		}
		rand.Read(e.Payload)
		entries[i] = ledger.Marshal(&e)
		links[i] = ledger.WriterLink(i + 1)
	}
	p, _, err := MakeLinked(lineage.ID(), key, header(ledger.RoleNode), entries, links, nil)
	if err != nil {
		tb.Fatal(err)
	}
	return p
}

func processorTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		tb.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkThePeak(b *testing.B) {
	packs := make([]*ledger.Pack, 2048) // too many for the cache
	for i := range packs {
		packs[i] = peakPack(b, i)
	}
	each := func(name string, work func(*ledger.Pack) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			began := processorTime(b)
			for i := 0; b.Loop(); i++ {
				if err := work(packs[i%len(packs)]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(processorTime(b)-began)/float64(b.N)/float64(packs[0].Count), "cpu-ns/entry")
		})
	}
	each("parse", func(p *ledger.Pack) error {
		_, err := ParseSummary(p)
		return err
	})
	absent := HashKey("another patient")
	each("filter", func(p *ledger.Pack) error {
		_, err := HasKey(p, absent)
		return err
	})
	each("open", func(p *ledger.Pack) error {
		_, _, err := Open(p)
		return err
	})
	each("check", func(p *ledger.Pack) error { return Check(lineage, p) })
}
