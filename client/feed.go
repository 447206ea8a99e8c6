package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

const (
	// maxChecking bounds a feed's pages that are being verified, each on a core of its own.
	maxChecking = 4
	// maxWaiting bounds the verified pages of a feed that is ahead of the reader. They are enough for a chunk.
	maxWaiting = 48

	// Up to this many entries cost less with a proof each than with their blocks' outlines and whole packs.
	maxSelected = 128
)

// A feed is one node's stream of a part of a read.
type feed struct {
	node   *node
	pages  chan answer[*page] // in order; the last is an error, if the feed is not closed first
	close  context.CancelFunc
	opened time.Time

	checking  chan chan answer[*page]
	received  atomic.Int64  // bytes, whether or not they make a whole response yet
	whole     atomic.Int64  // those of them that do
	unchecked atomic.Int64  // whole responses that have yet to reach pages
	carried   *atomic.Int64 // bytes on the connection, which are seen before their frame is whole
	took      atomic.Int64  // to verify all that it was asked for; 0 until then

	// The rest belongs to the reader.
	start, stop ledger.Position // stop may be lowered
	askedStop   ledger.Position
	last        *ledger.Header  // the last block taken from the feed
	list        *owed.List      // the last that a page has had
	cut         bool            // that block's page ended inside it
	end         ledger.Position // of the log, as the node says
	leaving     bool
	tookOver    bool // its node has been given the rest of an earlier feed
}

// openFeed asks a node for some positions. A node that lags waits for them.
func (c *reading) openFeed(ctx context.Context, n *node, asked pageRequest, waiting int) *feed {
	f := &feed{node: n, pages: make(chan answer[*page], waiting), opened: time.Now(), start: asked.from, stop: asked.stop, askedStop: asked.stop}
	ctx, f.close = context.WithCancel(context.WithValue(ctx, countKey{}, &f.received))
	c.log.Debug("reading", "node", n.name(), "from", asked.from)
	f.checking = make(chan chan answer[*page], maxChecking-1)
	from := n.link()
	f.carried = from.received
	go c.receivePages(ctx, from, asked, f)
	go func() {
		for checked := range f.checking {
			p := <-checked
			if p.err == nil && p.value.last() != nil && p.value.next() >= asked.stop {
				f.took.CompareAndSwap(0, int64(time.Since(f.opened))+1)
			}
			select {
			case f.pages <- p:
			case <-ctx.Done():
			}
			f.unchecked.Add(-1)
		}
	}()
	return f
}

// midPage reports whether a part of a response has come.
func (f *feed) midPage() bool { return f.received.Load() > f.whole.Load() }

// busy reports whether a page is somewhere between its first byte and the reader.
func (f *feed) busy() bool { return f.midPage() || f.unchecked.Load() > 0 || len(f.pages) > 0 }

// backedUp reports whether the feed waits for this client's cores, and not for its node.
func (f *feed) backedUp() bool { return len(f.checking) == cap(f.checking) }

// receivePages verifies several responses at once, yet keeps their order: for each it
// sends a channel, on which the page comes once it is verified.
func (c *reading) receivePages(ctx context.Context, from link, asked pageRequest, f *feed) {
	defer close(f.checking)
	queue := func(check func() (*page, error)) {
		checked := make(chan answer[*page], 1)
		f.unchecked.Add(1)
		f.checking <- checked
		go func() {
			p, err := check()
			checked <- answer[*page]{value: p, err: err}
		}()
	}
	call, err := from.Read(ctx, asked.wire())
	if err == nil {
		defer call.Close() //nolint:errcheck // the stream is over
		for first := true; ctx.Err() == nil && call.Receive(); {
			f.whole.Store(f.received.Load())
			response := call.Msg()
			check := c.verifier.checkPage
			if first && (len(response.GetSpan()) > 0 || response.GetSelection() != nil) {
				check = c.verifier.checkFirstPage
				first = false
			}
			queue(func() (*page, error) { return check(ctx, from, asked, response) })
		}
		err = cmp.Or(call.Err(), errors.New("it ended the read early"))
	}
	queue(func() (*page, error) { return nil, callError(err) })
}

// A countingTransport adds the bytes of a response, as they come, to the counter that the request's
// context has under countKey. So a thin link can be told from a silent node.
type countingTransport struct{ http.RoundTripper }

type countKey struct{}

func (t countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if count, ok := request.Context().Value(countKey{}).(*atomic.Int64); ok && err == nil {
		response.Body = countingBody{response.Body, count}
	}
	return response, err
}

type countingBody struct {
	io.ReadCloser
	count *atomic.Int64
}

func (b countingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.count.Add(int64(n))
	return n, err
}
