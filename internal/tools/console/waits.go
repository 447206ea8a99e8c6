package console

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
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
)

// A histogram counts the waits that took no more than each of some numbers of seconds.
type histogram map[float64]float64

// gatherWaits returns the waits since the last call. Each node knows only its own clients'.
func (w *watcher) gatherWaits(ctx context.Context, status *client.Status) histogram {
	ctx, cancel := context.WithDeadline(ctx, time.Now().Add(scrapeTimeout))
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(status.Members), func(m client.Member) bool { return m.Standing == "released" })
	members = members[:min(len(members), maxScraped)]
	totals := make([]histogram, len(members))
	var scrapes sync.WaitGroup
	for i, m := range members {
		scrapes.Go(func() { totals[i] = w.scrape(ctx, m.Address) })
	}
	scrapes.Wait()

	recent := histogram{}
	last := w.waits
	w.waits = map[string]histogram{}
	for i, m := range members {
		w.waits[m.Name] = totals[i]
		all := math.Inf(1)
		if before := last[m.Name]; len(before) > 0 && before[all] <= totals[i][all] { // or else it has restarted
			for bound, count := range totals[i] {
				recent[bound] += count - before[bound]
			}
		}
	}
	return recent
}

// scrape returns nil if the node does not answer, which the status shows anyway.
func (w *watcher) scrape(ctx context.Context, address string) histogram {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	res, err := w.http.Do(req)
	if err != nil {
		return nil
	}
	defer res.Body.Close()
	h := histogram{}
	for lines := bufio.NewScanner(io.LimitReader(res.Body, maxScrapeBytes)); lines.Scan(); {
		var bound, count float64
		if rest, ok := strings.CutPrefix(lines.Text(), waitBucket); ok {
			if _, err := fmt.Sscanf(rest, `%g"} %g`, &bound, &count); err == nil && bound > 0 && count >= 0 && count < 1e18 {
				h[bound] = count
			}
		}
	}
	return h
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
