package bucket

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"
)

// tallyPath is not in the bucket, so no node asks for it.
const tallyPath = "/-/tally"

// A Tally is the bytes that the server has taken in and sent out so far, without those of HTTP and TCP.
type Tally struct {
	In  int64
	Out map[string]int64 // by purpose
}

// The purposes of what is sent out.
const (
	firstReads = "first_reads" // of each object, which is usually by its checker
	laterReads = "later_reads"
	listings   = "listings"
)

// ReadTally asks the servers at some addresses, and adds up their answers.
func ReadTally(ctx context.Context, addresses ...string) (Tally, error) {
	sum := Tally{Out: map[string]int64{}}
	for _, address := range addresses {
		t, err := readTally(ctx, address)
		if err != nil {
			return sum, err
		}
		sum.In += t.In
		for purpose, bytes := range t.Out {
			sum.Out[purpose] += bytes
		}
	}
	return sum, nil
}

func readTally(ctx context.Context, address string) (t Tally, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+tallyPath, nil)
	if err != nil {
		return t, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return t, fmt.Errorf("the bucket's tally: %w", err)
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&t)
	return t, err
}

// Traffic is the mean of a tally over some time, in millions of bytes a second.
type Traffic struct {
	InMBPerS  float64            `json:"in_mb_per_s"`
	OutMBPerS float64            `json:"out_mb_per_s"`
	OutFor    map[string]float64 `json:"out_for"`
}

// Since returns the traffic between an earlier tally and this one.
func (t Tally) Since(earlier Tally, elapsed time.Duration) *Traffic {
	perSecond := func(bytes int64) float64 { return math.Round(float64(bytes)/1e5/elapsed.Seconds()) / 10 }
	traffic := &Traffic{InMBPerS: perSecond(t.In - earlier.In), OutFor: map[string]float64{}}
	var out int64
	for purpose, bytes := range t.Out {
		traffic.OutFor[purpose] = perSecond(bytes - earlier.Out[purpose])
		out += bytes - earlier.Out[purpose]
	}
	traffic.OutMBPerS = perSecond(out)
	return traffic
}

// A counter keeps the tally of a handler, and serves it.
type counter struct {
	next http.Handler

	mu    sync.Mutex
	tally Tally
	read  map[string]bool // the paths of the objects that have been asked for
}

func counted(next http.Handler) http.Handler {
	return &counter{next: next, tally: Tally{Out: map[string]int64{}}, read: map[string]bool{}}
}

func (c *counter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == tallyPath {
		c.mu.Lock()
		tally := Tally{In: c.tally.In, Out: maps.Clone(c.tally.Out)}
		c.mu.Unlock()
		_ = json.NewEncoder(w).Encode(tally) // the asker notices
		return
	}
	answer := &countingWriter{ResponseWriter: w}
	c.next.ServeHTTP(answer, r)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally.In += max(0, r.ContentLength)
	switch {
	case r.Method != http.MethodGet:
	case strings.Trim(r.URL.Path, "/") == name:
		c.tally.Out[listings] += answer.bytes
	case c.read[r.URL.Path]:
		c.tally.Out[laterReads] += answer.bytes
	default:
		c.read[r.URL.Path] = true
		c.tally.Out[firstReads] += answer.bytes
	}
}

type countingWriter struct {
	http.ResponseWriter
	bytes int64
}

func (w *countingWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p)
	w.bytes += int64(n)
	return n, err
}
