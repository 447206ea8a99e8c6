package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

// BenchmarkIndex watches a replica's index while seven acceptors take b.N appends at the peak's rate. Give it -benchtime 7200000x for a minute.
// The lag is the age of the oldest acknowledged append that the index lacks, so it includes the replica's own lag.
func BenchmarkIndex(b *testing.B) {
	const peak, sampleEvery = 120_000, 50 * time.Millisecond
	if b.N < peak {
		return
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	c, err := scratch.Start(b.Context(), dev.Options{Acceptors: 7, Replicas: 1, Retain: 1 << 30})
	must(err)
	defer func() { must(c.Remove()) }()
	nodes, err := c.Nodes()
	must(err)
	replica := nodes[len(nodes)-1]
	operator, err := client.LoadProfile(c.ProfilePath())
	must(err)

	config := bench.Defaults()
	config.Rate = peak
	config.Duration = time.Duration(b.N/peak) * time.Second
	config.Payload = bench.Random
	idle := scratch.UsageOf(replica).CPU
	load, err := c.Load(b.Context(), config)
	must(err)
	profile := filepath.Join(b.TempDir(), "cpu.pprof")
	profiled := make(chan error, 1)
	go func() { profiled <- saveProfile(b.Context(), operator, replica, config.Duration, profile) }()

	// Nothing is refused, so the count of acknowledgements is at most the log's length.
	var acked []uint64
	var sampledAt []time.Duration
	var lags []time.Duration
	for ; load.Elapsed() < config.Duration; time.Sleep(sampleEvery) {
		_, count := load.Counts()
		acked = append(acked, count)
		sampledAt = append(sampledAt, load.Elapsed())
		metrics, err := scratch.Metrics(b.Context(), replica)
		must(err)
		indexed := uint64(metrics["kestrel_index_next_position"])
		firstAhead, _ := slices.BinarySearch(acked, indexed+1)
		lags = append(lags, load.Elapsed()-sampledAt[max(firstAhead-1, 0)]) // errs high, by up to one sample
	}
	used := scratch.UsageOf(replica).CPU - idle
	must(load.Wait().Err())
	must(<-profiled)
	indexCPU, err := profiledSeconds(b.Context(), profile, "internal/index|cockroachdb/pebble")
	must(err)

	slices.Sort(lags)
	b.ReportMetric(bench.Milliseconds(lags[len(lags)/2]), "median-lag-ms")
	b.ReportMetric(bench.Milliseconds(lags[len(lags)-1]), "longest-lag-ms")
	b.ReportMetric(indexCPU/config.Duration.Seconds(), "index-cores")
	b.ReportMetric(used.Seconds()/config.Duration.Seconds(), "node-cores")
}

func saveProfile(ctx context.Context, operator *client.Profile, node dev.Node, length time.Duration, path string) error {
	pair := tls.Certificate{Certificate: [][]byte{operator.Certificate.Raw}, PrivateKey: operator.Key}
	transport := &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true}}
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", node.ClientURL, length.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// profiledSeconds adds up the samples that have a function matching focus on their stack.
func profiledSeconds(ctx context.Context, profile, focus string) (float64, error) {
	top, err := exec.CommandContext(ctx, "go", "tool", "pprof", "-top", "-unit=s", "-nodefraction=0", "-focus="+focus, profile).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("pprof: %w: %s", err, top)
	}
	total := regexp.MustCompile(`accounting for ([0-9.]+)s`).FindSubmatch(top)
	if total == nil {
		return 0, fmt.Errorf("pprof gave no total: %s", top)
	}
	return strconv.ParseFloat(string(total[1]), 64)
}
