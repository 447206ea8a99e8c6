package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/bucket"
	"example.com/kestrel/internal/lab/links"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	samplesPerSecond = 4
	sampleInterval   = time.Second / samplesPerSecond

	// The load is stopped when the free disk or memory has fallen to one part in this many of
	// what it was. Retention is no bound while the archive lags, since nodes must keep what it lacks.
	leastRoomShare = 4

	// With an archive, entries below archivedMetric are in it and have been checked.
	committedMetric, archivedMetric = "kestrel_committed_height", "kestrel_keep_from_height"
)

// A siteResult is what was seen from outside the nodes while the load lasted.
type siteResult struct {
	Shaping     string        `json:"shaping,omitempty"`
	Nodes       []nodeTraffic `json:"nodes,omitempty"`
	ReplicaData string        `json:"replica_data,omitempty"` // "memory" or "disk"

	DeliveryGrowthMS  float64   `json:"delivery_growth_ms"`
	DeliveryLagSeries []float64 `json:"delivery_lag_series_ms"` // at the end of each second
	ArchiveLagS       *float64  `json:"archive_lag_s,omitempty"`
	ArchiveLagMaxS    *float64  `json:"archive_lag_max_s,omitempty"`
	ArchiveLagGrowthS *float64  `json:"archive_lag_growth_s,omitempty"`
	ArchiveLagSeries  []float64 `json:"archive_lag_series_s,omitempty"` // at the end of each second

	ArchiveTraffic *bucket.Traffic `json:"archive_traffic,omitempty"`
}

type nodeTraffic struct {
	Name string `json:"name"`
	links.Traffic
	InMBPerS  float64 `json:"in_mb_per_s"`
	OutMBPerS float64 `json:"out_mb_per_s"`
}

func (r siteResult) String() string {
	w := new(strings.Builder)
	fmt.Fprintf(w, "\n  delivery lag   grew by %.0f ms", r.DeliveryGrowthMS)
	if r.ArchiveLagS != nil {
		fmt.Fprintf(w, "\n  archive lag    %.1f s at most, %.1f s at the end, and grew by %.1f s", *r.ArchiveLagMaxS, *r.ArchiveLagS, *r.ArchiveLagGrowthS)
	}
	if t := r.ArchiveTraffic; t != nil {
		fmt.Fprintf(w, "\n  archive        took in %.0f MB a second, and sent out %.0f", t.InMBPerS, t.OutMBPerS)
	}
	if r.Shaping != "" {
		fmt.Fprintf(w, "\n  links          %s; MB a second in/out:", r.Shaping)
		for _, node := range r.Nodes {
			fmt.Fprintf(w, " %s %.0f/%.0f", node.Name, node.InMBPerS, node.OutMBPerS)
		}
	}
	return w.String()
}

// A siteWatch samples a site until the load's time is up.
type siteWatch struct {
	*site
	load  *bench.Load
	nodes []dev.Node
	lag   archiveLag
}

// watch begins to sample. The function that it returns gives the result, once the load is over.
func (s *site) watch(ctx context.Context, cluster *scratch.Cluster, load *bench.Load, duration time.Duration) func() (siteResult, error) {
	var (
		r    siteResult
		err  error
		w    = &siteWatch{site: s, load: load}
		done = make(chan struct{})
	)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer close(done)
		if w.nodes, err = cluster.Nodes(); err == nil {
			r, err = w.run(ctx, duration)
		}
	}()
	return func() (siteResult, error) {
		defer time.AfterFunc(2*sampleInterval, cancel).Stop() // for a load that was stopped early
		defer cancel()
		<-done
		r.DeliveryLagSeries = load.DeliveryLags()
		r.DeliveryGrowthMS = round(bench.Growth(r.DeliveryLagSeries))
		return r, err
	}
}

func (w *siteWatch) run(ctx context.Context, duration time.Duration) (r siteResult, err error) {
	finishTraffic := w.countTraffic(&r)
	finishArchive := w.countArchive(ctx, &r)
	var mostLag time.Duration
	disk, memory := freeBytes(os.TempDir()), freeMemory()
	for n := 1; ; n++ {
		at := min(time.Duration(n)*sampleInterval, duration)
		if sleep(ctx, at-w.load.Elapsed()); ctx.Err() != nil {
			break
		}
		if len(w.buckets) > 0 {
			w.sampleArchive(ctx)
			mostLag = max(mostLag, w.lag.current())
			if n%samplesPerSecond == 0 || at == duration {
				r.ArchiveLagSeries = append(r.ArchiveLagSeries, round(w.lag.current().Seconds()))
			}
		}
		if freeBytes(os.TempDir()) < disk/leastRoomShare || freeMemory() < memory/leastRoomShare {
			w.load.Stop()
			err = fmt.Errorf("the load was stopped after %.1f s, because the machine's disk or memory was filling", at.Seconds())
		}
		if at == duration || err != nil {
			break
		}
	}
	if len(w.buckets) > 0 {
		r.ArchiveLagS, r.ArchiveLagGrowthS = new(round(w.lag.current().Seconds())), new(round(bench.Growth(r.ArchiveLagSeries)))
		r.ArchiveLagMaxS = new(round(mostLag.Seconds()))
		if len(w.lag.samples) == 0 {
			err = errors.Join(err, fmt.Errorf("no node gave the metrics %s and %s", committedMetric, archivedMetric))
		}
	}
	if w.replicaDir != "" {
		r.ReplicaData = "memory"
	} else if w.replicas+w.scoped > 0 {
		r.ReplicaData = "disk"
	}
	return r, errors.Join(err, finishTraffic(), finishArchive())
}

// countArchive returns a function that puts in r what the buckets together have carried since.
func (w *siteWatch) countArchive(ctx context.Context, r *siteResult) func() error {
	if len(w.buckets) == 0 {
		return func() error { return nil }
	}
	var addresses []string
	for _, server := range w.buckets {
		addresses = append(addresses, server.Address)
	}
	ctx = context.WithoutCancel(ctx) // a load that was stopped early has its figures too
	began := time.Now()
	before, beforeErr := bucket.ReadTally(ctx, addresses...)
	return func() error {
		after, err := bucket.ReadTally(ctx, addresses...)
		r.ArchiveTraffic = after.Since(before, time.Since(began))
		return errors.Join(beforeErr, err)
	}
}

// countTraffic returns a function that puts in r what each link has carried since.
func (w *siteWatch) countTraffic(r *siteResult) func() error {
	if w.network == nil {
		return func() error { return nil }
	}
	began := time.Now()
	before, beforeErr := w.network.Traffic()
	return func() error {
		after, err := w.network.Traffic()
		perSecond := func(bytes uint64) float64 { return round(float64(bytes) / 1e6 / time.Since(began).Seconds()) }
		r.Shaping = w.network.Shaping()
		for _, node := range w.nodes {
			a, b := after[node.Name], before[node.Name]
			t := links.Traffic{BytesIn: a.BytesIn - b.BytesIn, BytesOut: a.BytesOut - b.BytesOut}
			r.Nodes = append(r.Nodes, nodeTraffic{node.Name, t, perSecond(t.BytesIn), perSecond(t.BytesOut)})
		}
		return errors.Join(beforeErr, err)
	}
}

// metrics returns a node's metrics, without using its link.
func (s *site) metrics(ctx context.Context, node dev.Node) (map[string]float64, error) {
	transport := new(http.Transport)
	if s.network != nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return s.network.DialLocal(ctx, node.Name, address)
		}
	}
	return scratch.MetricsThrough(ctx, &http.Client{Transport: transport}, node)
}

// sampleArchive asks every node that may be an acceptor. Dead and frozen ones give no answer.
func (w *siteWatch) sampleArchive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	at := w.load.Elapsed()
	answers := make([]map[string]float64, len(w.nodes)-w.replicas-w.scoped)
	var asking sync.WaitGroup
	for i, node := range w.nodes[:len(answers)] {
		asking.Go(func() { answers[i], _ = w.metrics(ctx, node) })
	}
	asking.Wait()
	for _, metrics := range answers {
		committed, hasCommitted := metrics[committedMetric]
		if archived, hasArchived := metrics[archivedMetric]; hasCommitted && hasArchived {
			w.lag.add(at, committed, archived)
		}
	}
}

// An archiveLag is the age of the oldest committed block that is not yet archived. It errs high, by up to one sample.
type archiveLag struct {
	samples  []heightSample // in order of time and of height
	archived float64        // the first height that is not archived
	now      time.Duration
}

// A heightSample says that a height was committed at some time after notBefore.
type heightSample struct {
	notBefore time.Duration
	committed float64
}

// add takes one node's word. Several may speak for one time, and the furthest counts.
func (a *archiveLag) add(at time.Duration, committed, archived float64) {
	if n := len(a.samples); n == 0 || at > a.now {
		next := heightSample{notBefore: a.now}
		if n > 0 {
			next.committed = a.samples[n-1].committed
		}
		a.samples = append(a.samples, next)
	}
	last := &a.samples[len(a.samples)-1]
	last.committed, a.archived, a.now = max(last.committed, committed), max(a.archived, archived), at
}

func (a *archiveLag) current() time.Duration {
	i := slices.IndexFunc(a.samples, func(s heightSample) bool { return s.committed >= a.archived })
	if i < 0 {
		return 0
	}
	return a.now - a.samples[i].notBefore
}

// freeBytes returns the room on a folder's file system, or 0 if there is no such folder.
func freeBytes(dir string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil {
		return 0
	}
	return int64(stat.Bavail) * int64(stat.Bsize) //nolint:unconvert // the types differ among systems
}

// freeMemory returns 0 where there is no /proc.
func freeMemory() int64 {
	info, _ := os.ReadFile("/proc/meminfo")
	_, text, _ := strings.Cut(string(info), "MemAvailable:")
	var kibibytes int64
	_, _ = fmt.Sscan(text, &kibibytes) // it stays 0 on failure
	return kibibytes << 10
}

func roomInMemory() int64 { return min(freeBytes(memoryDir), freeMemory()) }
