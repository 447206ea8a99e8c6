package console

import (
	"bufio"
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
)

const (
	maxScraped     = 64 // nodes; in a larger cluster the waits are those of a sample
	maxScrapeBytes = 1 << 20
	scrapeTimeout  = pollEvery / 2
	waitBucket     = `kestrel_append_wait_seconds_bucket{le="`
	startTime      = "process_start_time_seconds"
)

// wanted are the beginnings of the series that the console keeps.
var wanted = []string{waitBucket, startTime, "kestrel_stage_seconds_bucket", "kestrel_probe"}

// A histogram counts the waits that took no more than each of some numbers of seconds.
type histogram map[float64]float64

// readings are some of a node's metrics, by each series' name and labels as the node writes them.
type readings map[string]float64

// histogram returns the buckets whose series begin with a prefix that ends where the bound begins.
func (r readings) histogram(prefix string) histogram {
	h := histogram{}
	for series, count := range r {
		if rest, ok := strings.CutPrefix(series, prefix); ok {
			if bound, err := strconv.ParseFloat(strings.TrimSuffix(rest, `"}`), 64); err == nil && bound > 0 {
				h[bound] = count
			}
		}
	}
	return h
}

// addSince adds the waits between two of one node's totals, unless the node has restarted.
func (h histogram) addSince(before, now histogram) {
	if all := math.Inf(1); len(before) > 0 && before[all] <= now[all] {
		for bound, count := range now {
			h[bound] += count - before[bound]
		}
	}
}

// gatherWaits returns the waits since the last call, and each hospital's service. Each node knows only its own clients'.
// The nodes of the console's own hospital are always among those asked, and come first.
func (w *watcher) gatherWaits(ctx context.Context, status *client.Status) (histogram, []*hospital) {
	ctx, cancel := context.WithDeadline(ctx, time.Now().Add(scrapeTimeout))
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(status.Members), func(m client.Member) bool { return m.Standing == "released" })
	other := map[bool]int{true: 1}
	own := w.client.Hospital()
	slices.SortStableFunc(members, func(a, b client.Member) int { return other[a.Hospital != own] - other[b.Hospital != own] })
	totals := make([]readings, min(len(members), maxScraped))
	var scrapes sync.WaitGroup
	for i := range totals {
		scrapes.Go(func() { totals[i] = w.scrape(ctx, members[i].Address) })
	}
	scrapes.Wait()

	recent := histogram{}
	last, first := w.last, w.first
	w.last, w.first = map[string]readings{}, map[string]readings{}
	for i, now := range totals {
		name := members[i].Name
		recent.addSince(last[name].histogram(waitBucket), now.histogram(waitBucket))
		w.last[name], w.first[name] = now, first[name]
		if now != nil && (first[name] == nil || now.restartedSince(first[name])) {
			w.first[name] = now
		}
	}
	return recent, describeHospitals(members, w.last, w.first)
}

func (r readings) restartedSince(before readings) bool { return r[startTime] != before[startTime] }

// scrape returns nil if the node does not answer, which the status shows anyway.
func (w *watcher) scrape(ctx context.Context, address string) readings {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics?probe", nil)
	if err != nil {
		return nil
	}
	res, err := w.http.Do(req)
	if err != nil {
		return nil
	}
	defer res.Body.Close()
	r := readings{}
	lines := bufio.NewScanner(io.LimitReader(res.Body, maxScrapeBytes))
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if !slices.ContainsFunc(wanted, func(prefix string) bool { return strings.HasPrefix(series, prefix) }) {
			continue
		} else if value, err := strconv.ParseFloat(text, 64); err == nil && value >= 0 && value < 1e18 {
			r[series] = value
		}
	}
	if res.StatusCode != http.StatusOK || lines.Err() != nil {
		return nil
	}
	return r
}

// quantile takes waits to be spread evenly within a bucket. It returns 0 if there are none.
func (h histogram) quantile(q float64) float64 {
	rank := q * h[math.Inf(1)]
	var low, below float64
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		switch {
		case rank <= 0 || bound > math.MaxInt32:
			return low
		case h[bound] >= rank:
			return low + (bound-low)*(rank-below)/(h[bound]-below)
		}
		low = bound
		below = h[bound]
	}
	return 0
}
