package ask

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/pace"
)

const (
	// LeastBytesPerSecond is the rate below which an answer does not count as arriving.
	LeastBytesPerSecond = 8 << 10
	// longestPause is what an HTTP/2 frame of 64 KiB takes at that rate. No byte of a frame is seen until all have come.
	longestPause = 8 * time.Second
)

// A Transport shows its responses, as they arrive, to each [Limit] and [Hedged] call that their requests are part of.
type Transport struct{ http.RoundTripper }

// RoundTrip implements [http.RoundTripper].
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	asked := time.Now()
	response, err := t.RoundTripper.RoundTrip(request)
	if watchers := watchersOf(request.Context()); err == nil && len(watchers) > 0 {
		a := &arrival{ReadCloser: response.Body, asked: asked, began: time.Now()}
		response.Body = a
		for _, w := range watchers {
			w.add(a)
		}
	}
	return response, err
}

// workingLasts is how long a node's word that it is working stands. A node repeats that word four times a second.
const workingLasts = 700 * time.Millisecond

// HearWorking returns a context whose requests show the interim status 102 to each [Hedged] call that they are part of.
func HearWorking(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(code int, _ textproto.MIMEHeader) error {
		for _, w := range watchersOf(ctx) {
			w.mu.Lock()
			if code == http.StatusProcessing {
				w.working = time.Now()
			}
			w.mu.Unlock()
		}
		return nil
	}})
}

// An arrival is the body of one response.
type arrival struct {
	io.ReadCloser
	asked, began time.Time

	mu     sync.Mutex
	until  time.Time // when it ceases to count as arriving, unless more comes
	closed bool
}

func (a *arrival) Read(p []byte) (int, error) {
	n, err := a.ReadCloser.Read(p)
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	earned := max(0, a.until.Sub(now)) + pace.TimeFor(float64(n), LeastBytesPerSecond)
	a.until = now.Add(min(earned, longestPause))
	return n, err
}

// Close leaves time to check the answer, but no more than it took to come. So quick answers that are of no use buy no time.
func (a *arrival) Close() error {
	a.mu.Lock()
	if now := time.Now(); !a.closed {
		a.closed = true
		a.until = now.Add(min(max(0, a.until.Sub(now)), now.Sub(a.began)))
	}
	a.mu.Unlock()
	return a.ReadCloser.Close()
}

func (a *arrival) state() (arriving, closed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Now().Before(a.until), a.closed
}

// A watcher has the responses to the requests that were made under some contexts.
type watcher struct {
	mu       sync.Mutex
	arrivals []*arrival
	working  time.Time // when a node last said that it was
}

type watchersKey struct{}

func watchersOf(ctx context.Context) []*watcher {
	watchers, _ := ctx.Value(watchersKey{}).([]*watcher)
	return watchers
}

func (w *watcher) watch(ctx context.Context) context.Context {
	return context.WithValue(ctx, watchersKey{}, append(slices.Clip(watchersOf(ctx)), w))
}

func (w *watcher) add(a *arrival) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.arrivals = slices.DeleteFunc(w.arrivals, func(old *arrival) bool {
		arriving, closed := old.state()
		return closed && !arriving
	})
	w.arrivals = append(w.arrivals, a)
}

// arriving reports whether the answer to a request that was made by the given time is arriving.
func (w *watcher) arriving(askedBy time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.arrivals, func(a *arrival) bool {
		arriving, _ := a.state()
		return arriving && !a.asked.After(askedBy)
	})
}
