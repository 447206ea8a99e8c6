package e2e

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// BenchmarkLookupsAtAHospitalsNode times lookups of entries of 1 KB, each in a block of its own, at a node of each form.
// The processor's time is that of the whole cluster and the caller.
func BenchmarkLookupsAtAHospitalsNode(b *testing.B) {
	const callers = 8 // for each core
	c := newComparison(b, 0, 0)
	c.disconnect()
	writer, err := c.dial(c.hospital.Profile, client.Options{}).NewWriter(c.ctx)
	c.must(err)
	patients := map[int]int{10: 2000, 100: 200}
	for round := range 100 {
		var sent sync.WaitGroup
		for entries, count := range patients {
			for i := round % (100 / entries); i < count; i += 100 / entries {
				sent.Add(1)
				c.must(writer.Send(c.ctx, fmt.Sprint(entries, "-", i), make([]byte, 1000), func(*ledger.Receipt, error) { sent.Done() }))
			}
		}
		sent.Wait()
	}
	for _, name := range []string{twinLight, twinOld} {
		plain, checking := c.callAt(name, c.hospital.Profile), c.dial(c.hospital.Profile, client.Options{Node: name})
		forms := map[string]func(key string) (int, error){
			"proofs": func(key string) (count int, _ error) {
				page, err := plain.Lookup(c.ctx, &api.LookupRequest{Key: key, Links: true, Selections: true})
				for _, selection := range page.GetSelections() {
					for _, p := range selection.Packs {
						count += len(p.Entries)
					}
				}
				return count, err
			},
			"fresh-and-verified": func(key string) (int, error) {
				h, err := checking.Lookup(c.ctx, key, client.LookupOptions{Fresh: true})
				if err != nil {
					return 0, err
				}
				return len(h.Entries), nil
			},
		}
		for _, entries := range []int{10, 100} {
			for i := range patients[entries] { // which settles each chart
				_, err := plain.Lookup(c.ctx, &api.LookupRequest{Key: fmt.Sprint(entries, "-", i), Links: true, Selections: true, Positions: true, Fresh: i == 0})
				c.must(err)
			}
			for _, form := range []string{"proofs", "fresh-and-verified"} {
				b.Run(fmt.Sprint(map[string]string{twinLight: "light", twinOld: "old"}[name], "/", entries, "/", form), func(b *testing.B) {
					before := processorTime()
					b.SetParallelism(callers)
					b.RunParallel(func(pb *testing.PB) {
						for pb.Next() {
							if count, err := forms[form](fmt.Sprint(entries, "-", rand.IntN(patients[entries]))); err != nil || count != entries {
								b.Errorf("%d entries: %v", count, err)
							}
						}
					})
					b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
					b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
				})
			}
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // its arguments are sound
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
