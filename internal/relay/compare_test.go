package relay_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bench"
	"example.com/kestrel/internal/faults"
)

func TestMain(m *testing.M) {
	faults.Divert()
	os.Exit(m.Run())
}

// BenchmarkWays times delivery at the second tier of 15 replicas. Run it with
// -benchtime 1x, once with KESTREL_RELAY=tree and once without.
func BenchmarkWays(b *testing.B) {
	const rate, duration = 4000, 8 * time.Second
	harms := []struct {
		name string
		thin int // bytes a second on each link to a replica, or 0
		harm func(c *faults.Cluster, parent string) error
	}{
		{"sound", 0, func(*faults.Cluster, string) error { return nil }},
		{"killed", 0, func(c *faults.Cluster, parent string) error { return c.Kill(parent) }},
		{"paused", 0, func(c *faults.Cluster, parent string) error { return c.Pause(parent) }},
		{"thin", 3 << 20, func(*faults.Cluster, string) error { return nil }},
		{"thin-killed", 3 << 20, func(c *faults.Cluster, parent string) error { return c.Kill(parent) }},
	}
	for _, h := range harms {
		b.Run(h.name, func(b *testing.B) {
			must := func(err error) {
				if b.Helper(); err != nil {
					b.Fatal(err)
				}
			}
			c, err := faults.Start(b.Context(), faults.Options{Acceptors: 3, Replicas: 15})
			must(err)
			defer func() { must(c.Remove()) }()
			profile, err := c.Operator()
			must(err)
			operator, err := client.Dial(b.Context(), profile, client.Options{})
			must(err)
			defer operator.Close()
			status, err := operator.Status(b.Context())
			must(err)
			var replicas []string
			for _, m := range status.Members[3:] {
				replicas = append(replicas, m.Name)
			}
			must(c.SetLink(c.Names(), replicas, faults.Link{BytesPerSecond: h.thin}))
			time.Sleep(2 * time.Second)

			config := bench.Defaults()
			config.Rate, config.Duration, config.Drain, config.Clients, config.Profile = rate, duration, 30*time.Second, 1, c.Profile
			config.Node, config.Watch = "n1", slices.Clone(replicas[3:9])
			load, err := bench.Start(b.Context(), config)
			must(err)
			load.SleepUntil(b.Context(), duration/2)
			must(h.harm(c, replicas[0]))
			result := load.Wait()
			must(result.Err())
			b.ReportMetric(result.DeliveryP50MS, "p50-ms")
			b.ReportMetric(result.DeliveryP99MS, "p99-ms")
			b.ReportMetric(result.DeliveryMaxMS, "max-ms")
		})
	}
}
